# Equal segments roots reversed two packages

Found by an independent tester of the clients, with `follow/test_follow_order_with_equal_roots.py`. Two blocks of one slot exported an unchanged state.

**Cause.** An imported root matched every package that had it, and report hashes broke the resulting cycle.

**Fix.** A package that has imported its own root is not that root's origin. A remaining cycle is broken inside the cycle, at an import by root.

**Test.** Those of `bugs/follow-order-with-reverted-state.md`.

**Cost and limits.** Packages that differ in nothing but equal roots have no defined order.
