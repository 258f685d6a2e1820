# A moved and replaced validator was never released

An independent tester of the operator's tools found it, with `handover/test_moved_validator_never_released.py`. It stayed in `replaced_unreachable` while it ran.

**Cause.** A client fetched announcements only while a current validator was silent.

**Fix.** It also does so for every former holder of retained shards, which serves reads too.

**Test.** `status_reaches_a_replaced_validator_at_its_announced_address`.

**Cost and limits.** A client that has dialed a stopped former holder asks three validators for announcements every 10 s.
