# A reader whose clock is ahead gets no receipt of a retained package

- **Kind:** a false failure, which blames the data. It affects the packages whose retention ends before the epoch of the reader's clock, or before the previous epoch in Rust.
- **Promise:** `collect_receipt` gives "a fresh receipt during retention, while a quorum of holders is up and the schedule has not ended" (docs/builder-guide.md). A reader's fast clock hides no retained package.
- **Trigger:** the reader's clock is 300 slots ahead, inside the signed schedule, and the package has 200 slots of retention left.

**Got:** `coreguard receipt` failed with "the certificate's epoch 14 is before the guarantee or after the end of retention", and Python's `collect_receipt` with `InvalidDataError`. `fetch`, `audit` and `list` succeeded with that clock.

**Repeats:** 2 of 2 runs. The control, with a correct clock, passes. Release 5c6e8ca has it too.

**Cause:** `Recovery::collect_certificate` (crates/recovery/src/certificate.rs) and `collect_receipt` (python/src/coreguard/certificate.py) take the certificate's epoch from the local clock. They do not limit it to the last epoch of retention, so the client rejects its own certificate.

**Elsewhere:** Python's `wait_for_receipt` raised the same `InvalidDataError` once. By the code, so does a resubmission, which catches only `UnavailableError`.
