# After `fetch_schedule`, Python accepts a retired key's receipt that `verify --online` rejects

- **Kind:** wrong answer (a forged receipt verifies).
- **Promise:** "Pass `client.network` to also reject a key that its records have retired", after `client.fetch_schedule()` (python/README.md, "API"). Clients reject a retired key's records (docs/guarantees.md, "What is trusted").
- **Trigger:** the authority rotates its key, for example because it has leaked, and the validators have the handover record. The retired key signs a record with invented validators for an epoch after the handover. They sign a receipt for data that was never submitted.

**Expected:** `InvalidDataError`, as `verify --online` says "the record for epoch 96 is not signed by the current authority".

**Got:** `verify_receipt(client.network, receipt)` succeeds after `fetch_schedule()`. It does so until the current epoch is near the handover record, which is up to a horizon later: 24 h by default. Python has no other way to learn of the rotation.

**Repeats:** 2 of 2 runs. The control, in which the handover epoch has passed, is rejected.

**Cause:** `Client.fetch_schedule` (python/src/coreguard/client.py:223) fetches only the epochs up to the current one, while the handover record is at the end of the signed schedule.

**Elsewhere:** Rust's `fetch_schedule` reads to the end. Offline verification accepts such receipts too, for another reason.
