# `archive --verify` misses damage that makes `proof --archive` fail

An independent tester of the connectors found it (A4), with a flipped bit in the signatures of an event that the validators had deleted.

**Cause.** The verification used the readers' check of events, which needs at most one head of 64 and falls back to the Merkle path.

**Fix.** `archive/proofs.rs` verifies each such record's head with its keys object, and its copy of the previous event. A damaged record is logged with its path, and becomes a gap. A missing or damaged keys object is written again if the present voters have the same keys.

**Cost.** `--verify` reads each old record once more, and verifies each distinct head.

**Tests.** `verification_repairs_or_reports_all_damage_of_proofs`, and `archive/test_verify_misses_damaged_proofs.py`.
