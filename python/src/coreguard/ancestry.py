"""Which roots of a cycle the other packages of its slot can have exported first."""

from collections.abc import Sequence
from dataclasses import dataclass, field


@dataclass
class Ancestry:
    """The imports of the packages that are not pending, as far as a follower has traced them."""

    exporters: list[tuple[bytes, set[bytes]]] = field(default_factory=list)
    """Each entry has a root or package hash, and the import keys of one package that it names."""
    incomplete_keys: set[bytes] = field(default_factory=set)
    """The keys that may name a further package."""

    def find_earliest(self, candidates: Sequence[set[bytes]]) -> int | None:
        """Returns the index of the first of `candidates` whose keys have the shortest chains of
        imports. A key that can only descend from another one has a longer chain than that."""
        # If no known package can start the cycle, an unknown one has.
        assumptions = [self.incomplete_keys.difference(*candidates), self.incomplete_keys]
        exported: set[bytes] = set()
        while True:
            for index, keys in enumerate(candidates):
                if keys <= exported:
                    return index
            next_keys = {key for key, imports in self.exporters if imports <= exported} - exported
            if not (next_keys or assumptions):
                return None
            exported |= next_keys or assumptions.pop(0)
