# A validator was whole without a package that repair certified late

An independent tester of the known issues found it, with `repair/test_complete_without_late_certificate.py`: 80 slots after the receipt, five of six validators had a shard and none was incomplete.

**Cause.** A validator that closes a slot while all holders of a report are down never hears of that report. Only the sweep looked at the slot again, which takes days.

**Fix.** A round notes which peers exclude a report that this validator holds, admits or restores. Once per round interval, `custody/divergence.rs` announces one such report to each of them over CE 135, until they claim its shard. The recipient refuses the stale guarantee as before, and compares that slot with its peers. The voting rules are unchanged, and no message is new. The comparison never withdraws a report for lack of shards, which stays reserved for a waiting builder.

A single notice at the admission was rejected: it comes before two thirds have their shards, and is lost if the excluder is down.

**Test.** `validator_that_excluded_a_package_gets_its_shard_after_repair_has_certified_it` fails without the announcements.

**Cost.** While a report stays undecided, each holder sends two requests per interval to each excluder, and each excluder runs one more round.

**What remains.** The notes are in memory, at most 256 per peer, and name only excluders that a round has read. The sweep finds the rest. An excluder calls itself complete until the announcement has had its effect, which takes a few round intervals.

**Why that delay stays.** Other validators certify the report without the excluder, which is in the same state before and after until a message reaches it. It could call itself incomplete while anyone lists a report that it has excluded, but a split lasts until retention ends, and would [block replacements](split-report-blocks-release.md) again. Repair could wait for every excluder, but then one that is down stops it. A quarantined copy of each split report would pass `complete_validator_has_a_package_as_soon_as_repair_has_certified_it`, but not help an excluder that has not heard of the report, which is the original case. None was built.
