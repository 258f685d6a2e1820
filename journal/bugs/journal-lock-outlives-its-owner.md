# A journal stayed locked after its owner had closed it

An independent tester of the clients found three triggers:

| Trigger | Test in `checks/system/chains/` |
|---|---|
| A Python builder forks a process pool. The lock then outlived the close, and the builder's death. | `test_forked_worker_keeps_journal_locked.py` |
| The client starts a PVM worker while another task reopens its journal: 15 of 1,260 opens failed. | `test_pvm_worker_keeps_journal_locked.py` |
| A cancellation reaches `async with ChainSubmitter(...)` after the native start has ended. | `test_cancelled_start_keeps_chain_journal_locked.py` |

**Cause.** A lock of `flock` belongs to the open file description, which a child shares, and the journals only closed their descriptor. In the third case `__aenter__` raised, so nothing closed the submitter.

**Fix.** `LockedFile` unlocks when it is dropped, for the three kinds of journal and the records file. In a forked child, the Python package replaces each locked descriptor by `/dev/null`. A cancelled entry closes the submitter, and a cancellation no longer aborts that close.

**Options that lost.** A lock of `fcntl` is not inherited, but it ends when the process closes any descriptor of the file, as a backup does, and 0.4.0 would not see it. A second description only for the lock fails on SMB, whose locks are mandatory.

**Tests.** `inherited_descriptor_does_not_prolong_the_lock`, and in Python `test_forked_child_does_not_keep_the_journal_of_its_dead_parent_locked` and `test_cancellation_after_the_start_releases_the_journal`.

**What remains.** A child that forks within the few instructions in which another thread opens a journal keeps that lock if its parent is then killed. So does the child of a plain `fork` in a Rust program.
