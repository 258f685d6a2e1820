# After a repaired split, validators withdrew and denied certified packages

An independent tester of the fixes for repairs found it with `schedule/test_certified_package_is_withdrawn.py`, and a review found it at the same time. `list` omitted every certified package, and `fetch --package` called them never guaranteed.

**Cause.** The [first attempt](repaired-split-stops-listing.md) to repair listings withdrew a report whose remaining holders all had an invalid guarantee.

**Fix.** That rule is removed, at the cost of reopening its bug.

**Test.** `certified_report_of_a_dropped_record_is_not_denied_with_a_third_lying`.

**Second cause.** Without the rule nothing was denied, but reads by hash and listings failed, because every remaining holder had an invalid guarantee. Those validators now [replace it by a valid one](package-of-both-sides-is-unreadable.md) after the repair, which `package_of_both_sides_is_refilled_from_the_dropped_side` tests. The script passed in five runs and with `--control`. Two further runs failed in their set-up, whose random records had similar guarantors.
