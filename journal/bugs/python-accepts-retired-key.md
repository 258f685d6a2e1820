# Python accepted a retired key's receipt after `fetch_schedule`

Found by an independent tester of the clients, with `receipts/test_python_accepts_retired_key.py`.

**How it showed.** A forged receipt verified against `client.network` until the epoch of the handover came.

**Cause.** `fetch_schedule` ends at the current epoch, and any later record of the last known authority was trusted.

**Fix.** The fix of `bugs/retired-authority-forges-receipt.md` removes that trust, so the schedule's end no longer matters. The script also accepts the new `UnconfirmedReceiptError` as a refusal.

**Test.** `test_receipts_after_change_of_authority`.

**Cost.** None.
