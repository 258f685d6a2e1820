# Listings fail after the repair of different records

An independent tester of restores found it with `restore/repaired_split_stops_listing`. Builders submitted while three of six validators held another record. After the manual repair, `list` failed, `follow` returned nothing, and the kept side stayed incomplete.

**Cause.** The dropped side kept listing and serving the guarantees that it had verified under the deleted record. Nobody could verify a copy, and an invalid reply is no denial, so every listing and round over those slots failed.

The automatic repair had half of the mistake. Two thirds exclude the minority's reports, so it withdraws them. But it still served their guarantees, and a lookup of one failed while another validator was down.

**Fix.** Each process verifies again the guarantees that earlier ones stored and did not count as certified. It withdraws the report of an invalid one if a quorum answers, more than a third lack the report, and every other holder replies without a valid guarantee. Lookups omit a guarantee that is both invalid and withdrawn. Nothing is deleted, a quorum of stored shards still reverses the withdrawal, and clients are unchanged.

More than a third cannot truly lack a certified report. If liars say so, any honest holder of a valid guarantee that answers prevents the withdrawal. `seal_model.rs` has no invalid guarantees, so it does not cover this rule.

**Rejected, not built.** Counting an invalid reply as a denial lets a client with a false record deny certified packages. Withdrawing after a failed verification alone does the same on a validator.

**Tests.** `reports_of_a_manually_dropped_record_fail_no_read` and `reports_of_an_automatically_dropped_record_fail_no_read`, with six and nine validators. `certified_report_of_a_dropped_record_is_not_denied` guards the conditions.

**Cost and limits.** After a start, one verification per unconfirmed or withdrawn report, and per round interval one page of the unclosed slots. A liar that lists such a report and answers no lookup delays its withdrawal. A report that at most a third lack stays held although nobody can verify it, so listings of its slot fail until it expires. That takes the loss of a record that two thirds held.
