# The first validator that is upgraded from 0.1.0 gets no further schedule record

- **Kind:** a regression in plain use, which stops receipts during the upgrade. Release 5c6e8ca passes.
- **Promise:** "Receipts continue while versions are mixed, also in an upgrade from 0.1.0" ([changelog](../../../CHANGELOG.md)), and each batch of a [rolling upgrade](../../../docs/operator-guide.md#rolling-upgrade) preserves the quorum.
- **Trigger:** one of six validators of e1ce96c is upgraded, and the next one more than a horizon later. The script needs `PREVIOUS_RELEASES`.

**Got:** the upgraded validator's `/ready` is 503, "no schedule record covers epoch 9; check the network's authority", although the authority runs and an old validator is ready. While the next validator is stopped, no package gets a receipt.

**Repeats:** two of two runs at 95cd0dd. The control, an upgrade to 5c6e8ca, passed once.

**Cause, from reading:** `catch_up` in crates/node/src/chain/schedule.rs accepts an offer only once it has fetched all records of a third of the validators. The old peers have stored the same offer by then, and do not serve CE 233, so `fetch_records` fails for each of them and the offer is refused as `NotSynced`. That lasts until a third of the validators are upgraded.
