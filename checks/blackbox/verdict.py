"""Counts of checked items, and the violations among them."""

from collections import Counter, defaultdict


class Verdict:
    def __init__(self) -> None:
        self.item_counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[str]] = defaultdict(list)

    def check_item(self, name: str, is_satisfied: bool, evidence: object) -> None:
        self.item_counts[name] += 1
        if not is_satisfied:
            self.violations[name].append(str(evidence))

    def require_items(self, *names: str) -> None:
        """A check that saw nothing fails."""
        for name in names:
            if not self.item_counts.setdefault(name, 0):
                self.violations[name].append("no item was checked")

    def format_table(self) -> str:
        lines = []
        for name, count in sorted(self.item_counts.items()):
            violations = self.violations.get(name, [])
            lines.append(f"  {name:58} {count:7} checked {len(violations):5} violated")
            lines += [f"      {violation[:900]}" for violation in violations[:3]]
        return "\n".join(lines)
