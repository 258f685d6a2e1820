# A receipt did not verify once its validators had left

An independent tester of the fix of `bugs/receipt-embeds-minority-record.md` found it, with `receipts/test_old_receipt_is_never_confirmed.py`.

**Cause.** Clients asked only the old record's validators to confirm it.

**Fix.** Both clients fetch the current record first, and ask its validators. That costs one more search.

**Test.** `current_validators_confirm_the_record_of_validators_that_have_left`. Only the script covers Python.
