# A reused address hid a moved validator

An independent tester of the operator's tools found it, with `addresses/test_reused_address_hides_moved_validator.py`. `status` and the authority called the validator unreachable once another one listened at its old address.

**Cause.** A handshake with another key fails at once, before the client has fetched announcements, and these callers ask only once.

**Fix.** They dial first, and after a quick failure they fetch the announcements before they ask.

**Test.** `status_reaches_a_moved_validator_whose_old_address_has_another_key`.

**Cost and limits.** One more round trip to three validators if a dial fails at once.
