# A package that a clock jump has overtaken gets no new receipt

It is open, and was left by `bugs/overtaken-data-not-copied.md`. Earlier receipts still verify. The expected failure is `receipt_of_an_overtaken_package_is_collected`.

**Cause.** Three checks use the slot: `collect_certificate`, `sign_assurance`, and the verifier, which refuses a certificate of an epoch after the expiry.

**Partial fix.** The Rust client, and so the CLI and RPC, called the package expired. The error now says that it is stored and readable, and why it gets no receipt. The expected failure asserts that first, and RPC's `overtaken_package_is_not_denied` checks the message. Python reports too few assurances, as before.

**Designs.** These were checked against the code, and not built.

- *Assure until deletion.* An assurance names no epoch, so a certificate of the guarantee's epoch would verify while a quorum of its keys remain. But admission drops withdrawals at expiry by the slot, and successors inherit no exclusions of expired slots. `may_assure` then allows a report that the validator's index has excluded. Nothing would prevent a receipt for a package whose builder was told that it finally failed.
- *Assure only what was counted as certified (CE 243).* Those counts also end at expiry, and a jump skips the newest slots uncounted. Refilled disks and successors have none.

A safe fix keeps exclusions by running time and hands them over, which changes the voting rules and `seal_model.rs`. A refusal loses no data.

**Since the ledger.** Its head alone decides when retention ends, which closes this: see [retention](../retention.md).
