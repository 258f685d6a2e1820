# `verify --online` accepted a forgery while two validators ran

An independent tester of the fix of `bugs/receipt-embeds-minority-record.md` found it, with `receipts/test_online_verify_accepts_forgery_in_outage.py`.

**Cause.** It ignored unconfirmed records, and with them the rotation that disproved the receipt.

**Fix.** `Client::verify_receipt_online` fails as `UnconfirmedRecord` if such records reject the receipt. That costs a second verification in an outage.

**Test.** `online_verification_fails_if_an_unconfirmed_record_contradicts_the_receipt`.
