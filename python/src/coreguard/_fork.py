"""Keeps a forked child, such as a worker of `multiprocessing`, from holding its parent's locks."""

import os

from . import _native


def release_inherited_locks() -> None:
    """Replaces the descriptor of each locked journal. Its object still closes that number."""
    for descriptor in _native.take_inherited_descriptors():
        with open(os.devnull, "rb") as null_file:
            os.dup2(null_file.fileno(), descriptor, inheritable=False)


os.register_at_fork(after_in_child=release_inherited_locks)
