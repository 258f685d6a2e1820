# One validator made `submit` write receipts that did not verify

An independent tester of the schedule's fixes found it with `schedule/test_receipt_embeds_minority_record.py`. With a second record on one of six validators, a sixth of the receipts failed `verify --records`.

**Cause.** A client took each record from the first validator that answered, and embedded it in the receipt.

**Fix.** The Rust client's search already asked six validators. It now takes records once three have sent them. After a second without that, or once the search has ended, it takes those with the most senders. Always requiring several senders would stop a client that reaches only its bootstrap peer.

**Test.** The simulation's `client_does_not_take_a_record_that_only_one_running_validator_has`.

**Cost.** A fetch of records waits for the third reply instead of the first, for at most a second more.

## Outages, lookups and Python

A client still took a record from one validator if the others were silent for a second, or if a lookup named an epoch that it lacked. Python always did.

**Fix.** Lookups and Python now count senders too. A record with fewer than three is unconfirmed: it says whom to ask, so `status` and reads work in an outage, but receipts are built and verified with a second schedule that has only confirmed records. A new receipt needs a quorum, so three senders are then available.

**Tests.** `receipt_has_no_record_that_one_validator_has_sent_in_an_outage`, `lookup_does_not_take_a_record_that_only_one_validator_has` and Python's `test_record_of_one_validator_is_not_confirmed`.

**Cost.** Verifying a receipt against the network needs three running validators. A client that has an unconfirmed record fetches later ones twice.

**What remains.** Three validators with the same second record can still confirm it. A threshold of a third would cost each new client 342 connections. Rust's tasks assume that records never change, so it keeps a false unconfirmed record, and its calls can fail until a restart. Python drops it at its next receipt. The expected failures are `three_validators_do_not_confirm_a_second_record` and `client_drops_a_record_that_one_validator_has_sent_in_an_outage`.
