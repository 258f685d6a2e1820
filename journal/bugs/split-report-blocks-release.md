# An undecided report kept a replaced validator needed

An independent tester of the known issues found it, with `handover/test_split_report_blocks_release.py`: 15 epochs after a replacement, one uncertified package kept the old machine in `replaced_still_needed`.

**Cause.** The successor was unsure of the report, so it never stored it, and the predecessor skips only what a quorum has excluded.

**Fix.** The successor copies the guarantees of its unsure reports from its predecessors into a *quarantine* (`custody/quarantine.rs`), and handover copies their shards. Readers get them. Seals, CE 232, CE 251 and assurances treat them as not stored, so no statement changes and the voting rules need no new case. A round that admits or restores a report ends its quarantine.

Two simpler copies are unsafe. Listing the report lets a lying predecessor plant it. Withdrawing it turns three holders against three excluders into `Expired`, although the holders and two liars may have a certificate.

**Test.** `successor_takes_over_the_shard_of_an_undecided_report_and_does_not_assure_it` fails without the copy.

**Cost.** One state file, `quarantined-reports`, with at most 65,536 positions. An earlier release ignores it and lists those reports as held, so after a rollback such a successor counts as faulty for them.

**What remains.** If the successor has excluded a report that its predecessor holds, the release waits until a quorum has excluded it.
