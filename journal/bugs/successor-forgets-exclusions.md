# A replacement erased its index's exclusions

A review of custody found it in simulation seeds 500346 and 501047: an `Expired` package got a receipt. The script is `handover/test_successor_forgets_exclusions.py`.

**Cause:** builders ask only current keys, so a successor that ran before its term kept a report that its predecessor withdrew. The model counted every successor as a fault, and the promise did not.

**Fix:** a successor states and assures nothing about the slots that its predecessor can have closed until it has read that key's seal, and has withdrawn what that excludes. It claims no shard of those reports, and is incomplete until more than a third confirm each exclusion or a round reverses it.

**Tests:** `successor_assures_no_report_that_its_predecessor_has_withdrawn` and `model_detects_a_successor_that_inherits_no_exclusions`.

**Cost:** at a takeover, old slots are refused for one second plus the comparison.

**A report that arrives after the takeover.** The successor counted its own statement among the two thirds that have not excluded it. Unless its predecessor answers without an exclusion, two thirds of the *other* validators must now not exclude it (`Votes::decide_as_successor`). The test is `successor_assures_no_expired_report_that_it_learns_of_after_its_takeover`.

**A silent predecessor.** The successor claims and assures nothing in that key's slots until a quorum's seals pass the same test for each report that it holds. A report that fails becomes unsure, and is [quarantined](split-report-blocks-release.md) until a round decides. The test is `successor_of_a_silent_validator_assures_no_expired_report_that_it_already_holds`. The model has both rules for six and nine validators. It found one race: a client reads the predecessor's exclusion, and reads the others only after the successor's verification. As with a lost disk, the fault limit covers a client's whole reading.

**Cost:** such a successor reads its history's seals once more, is incomplete meanwhile, and needs a quorum for that.

These rules tolerated one silent predecessor besides a lying third. [A later fix](successors-verify-each-other.md) covers several.
