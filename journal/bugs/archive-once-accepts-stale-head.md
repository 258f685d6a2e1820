# `archive --once` succeeds with the head of a stale validator

An independent tester of the connectors found it (A2). With only a validator that had been down reachable, the command exited with 0 and omitted a certified package.

**Cause.** `fetch_ledger_head` discards the error that `poll_ledger_head` gives for an old head from fewer than two thirds.

**Fix.** The writer copies what those validators have, and then fails with that error. `evm feed --once` likewise sends the head and then fails, and `evm deploy` fails first. Both use the new `fetch_confirmed_ledger_head`.

**Cost.** These commands fail while the ledger is halted and more than a third of the validators are unreachable.

**Tests.** `writer_fails_if_it_reaches_only_a_validator_with_an_old_head`, and `archive/test_archive_once_accepts_stale_head.py`. The two `evm` commands have no test of their own.
