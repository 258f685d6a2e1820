# A retired authority key forged receipts that `verify` accepted

Found by an independent tester who reproduced earlier notes, with `known/retired_authority_forges_receipt`.

**How it showed.** The retired key signed a record of invented validators, which certified a file that was never submitted. `verify` and Python's `verify_receipt` accepted that.

**Cause.** A receipt's own records were trusted if the authority in `network.json` had signed them. Offline, a history with a rotation cannot be told from one without.

**Fix.** An embedded record counts only if the verifier knows its validator keys from another source: they must be those of the latest known record at its epoch. An authority key alone cannot produce their signatures. So a network that has replaced no validator still verifies offline. Otherwise `Receipt::verify` gives `UnconfirmedValidators`, and Python raises `UnconfirmedReceiptError`. `Client::verify_receipt` in both languages then fetches the records, as do `verify`, `fetch --receipt` and `audit --receipt`. The same rule covers `--records` with a copy from before the rotation, and `--online` with a record that no validator holds.

**Test.** `receipt_with_validators_that_only_its_own_record_names_is_not_accepted_by_default` and `test_receipts_after_change_of_authority`.

**Cost.** After a replacement, `verify` needs a connection, `--records` or `--offline`.
