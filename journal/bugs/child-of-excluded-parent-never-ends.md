# A certified child of an excluded parent got no outcome in Python

An independent tester found this, with `imports/test_child_of_excluded_parent_never_ends.py`. A parent was guaranteed in an outage and then excluded. Its child by hash was certified, but each submission raised `OutcomeUnknownError`.

**Cause.** The report check took a parent's root only from a report that over a third of the validators hold.

**Fix.** After six failed attempts, the check takes the parent's reports from any validator, fetches each bundle from a signer or from shards, and refines it. It uses a root only if refine reproduces the report, and if it confirms that report's own mappings in the same way.

**Rejected without building.** Accepting the guarantee alone: two colluding guarantors can invent it. Refusing an excluded parent at the guarantors: a parent can also be excluded after its child is certified.

**Tests.** `test_parents_that_too_few_validators_hold_are_refined` and `test_invented_report_of_a_parent_gives_no_root`.

**Cost.** Such a receipt takes three more slots, and a download and a refine of the parent.

**Still open.** Nothing proves the root once the bundle is in no signer's cache and has fewer than R shards, and Python refines only `publish`. The outcome then stays unknown: `test_root_of_an_uncertified_parent_outlasts_its_bundle`.

**In the Rust client, which Python now uses.** This is by reading, and was not run. The submission ends at its timeout, with the guarantee and the cause "it is certified, but its report could not be checked", which names the parent. A `ChainSubmitter` is not affected, because it confirms no child of an uncertified package.

No check can do better. Without the parent's bundle, a true root and one that two colluders have invented look the same: each has two signatures, and no data. A builder that still has the parent can pass the report with `ReportCheck::Expect`, and an import by segments root needs no mapping.
