# One validator made `submit` write receipts that did not verify

An independent tester of the schedule's fixes found it with `schedule/receipt_embeds_minority_record`. With a second record on one of six validators, a sixth of the receipts failed `verify --records`.

**Cause.** A client took each record from the first validator that answered, and embedded it in the receipt.

**Fix.** The Rust client's search already asked six validators. It now takes records once three have sent them. After a second without that, or once the search has ended, it takes those with the most senders. Always requiring several senders would stop a client that reaches only its bootstrap peer.

**Test.** The simulation's `client_does_not_take_a_record_that_only_one_running_validator_has`.

**Cost.** A fetch of records waits for the third reply instead of the first, for at most a second more.

**What remains.** A client still takes a record from one validator if the others are silent for a second, or if a lookup names an epoch that it lacks (`fetch_signer_records`). The Python client always does, and no fix was attempted there.
