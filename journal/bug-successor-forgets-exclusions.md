# A replacement erased its index's exclusions

A review of custody found it in simulation seeds 500346 and 501047: an `Expired` package got a receipt. The script is `custody/successor_forgets_exclusions`.

**Cause:** builders ask only current keys, so a successor that ran before its term kept a report that its predecessor withdrew. The model counted every successor as a fault, and the promise did not.

**Fix:** a successor states and assures nothing about the slots that its predecessor can have closed until it has read that key's seal, and has withdrawn what that excludes. It claims no shard of those reports, and is incomplete until more than a third confirm each exclusion or a round reverses it.

**Tests:** `successor_assures_no_report_that_its_predecessor_has_withdrawn` and `model_detects_a_successor_that_inherits_no_exclusions`.

**Cost:** at a takeover, old slots are refused for one second plus the comparison.

**What remains:** a successor counts as a validator that has not caught up if its predecessor is silent, or if it learns of a report only after the takeover.
