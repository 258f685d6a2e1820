# During a handover, one crashed validator of six stops Python's receipts

- **Kind:** a certified package gets no receipt. The fix of `handover_counts_as_outage` left this case.
- **Promise:** receipts continue while fewer than a third are down, and resubmitting returns the receipt throughout retention (docs/guarantees.md, docs/builder-guide.md).
- **Trigger:** a replaced validator still runs, and its successor has not copied the package yet. One other validator crashes. A Python builder resumes from its journal.

**Got:** `OutcomeUnknownError`, "4 validators assure the guaranteed report, expected 5", while `coreguard receipt` succeeds. In the control, without the replacement, Python gets the receipt.

**Cause:** Python's `collect_receipt` asks only the current validators. Rust's `collect_certificate` also asks the keys of earlier epochs.

**Elsewhere:** `Client.collect_receipt` and `wait_for_receipt` use the same function.
