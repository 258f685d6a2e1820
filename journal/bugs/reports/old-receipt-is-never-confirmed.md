# A healthy network cannot verify a receipt whose validators have left

**Promise.** A receipt stays valid (`docs/cli.md`), certified data is readable throughout retention, and one bootstrap peer suffices (`docs/operator-guide.md`).

**Trigger.** Plain use. One of six validators is replaced, and a package is certified. Four others are replaced later, and each stops once it is in `replaced_may_stop`.

**Seen.** With six ready validators and a bootstrap peer, `verify` and `fetch file --receipt` fail with "too few validators confirm the schedule record of epoch 5", and Python's `verify_receipt` with "2 validators confirm". That happened in two of two runs. All three pass after three replacements, and both commands pass with the binary of 247f241, so 9ce0261 caused it.

**Cause.** `Client::verify_receipt` in `crates/client/src/receipts.rs` fetches only the receipt's epochs and four more. `search_confirmed_records` in `crates/recovery/src/record_search.rs` then asks the validators of the last fetched and the last confirmed record, and the bootstrap peers. It never learns the current validators, which all hold the record. `Peers._search_records` in Python does the same.
