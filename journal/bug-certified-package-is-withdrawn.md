# After a repaired split, validators withdrew and denied certified packages (partly fixed)

An independent tester of the fixes for repairs found it with `withdrawals/certified_package_is_withdrawn`, and a review found it at the same time. `list` omitted every certified package, and `fetch --package` called them never guaranteed.

**Cause.** The [first attempt](bug-repaired-split-stops-listing.md) to repair listings withdrew a report whose remaining holders all had an invalid guarantee.

**Fix.** That rule is removed, at the cost of reopening its bug.

**Test.** `certified_report_of_a_dropped_record_is_not_denied_with_a_third_lying`.

**Still open.** The script also requires reads by hash to succeed, which `bug-package-of-both-sides-is-unreadable.md` prevents. It stays an expected failure. In four runs without the rule, reads by hash and listings failed, and none denied or omitted a package.
