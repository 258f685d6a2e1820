# Listings fail after the repair of different records

An independent tester of restores found it with `listing/test_repaired_split_stops_listing.py`. Builders submitted while three of six validators held another record. After the manual repair, `list` failed, `follow` returned nothing, and the kept side stayed incomplete.

**Cause.** The dropped side kept listing and serving the guarantees that it had verified under the deleted record. Nobody could verify a copy, and an invalid reply is no denial, so every listing and round over those slots failed.

The automatic repair had half of the mistake. Two thirds exclude the minority's reports, so it withdraws them. But it still served their guarantees, and a lookup of one failed while another validator was down.

**Fix, for the automatic repair.** Each process verifies again the guarantees of the withdrawn reports that earlier ones stored, once each. Lookups omit a guarantee that is both invalid and withdrawn. No voting rule changes, and the validator's seal already states an exclusion of that report. `reports_of_an_automatically_dropped_record_fail_no_read` fails without the fix, and passes with six and nine validators.

**Failed attempt, for the manual repair.** A holder withdrew an unconfirmed report with an invalid guarantee if a quorum answered, more than a third lacked the report, and no other holder that answered had a valid guarantee. That repaired splits of three of six, and of four and five of nine. A review found that it denies certified reports, so it was removed.

With V = 3f, a certificate has only f + 1 honest holders, and f - 1 honest validators may lack the report. One of those and f liars reach the threshold. Once the holders withdraw, two thirds state an exclusion, and clients answer "not found". `certified_report_of_a_dropped_record_is_not_denied_with_a_third_lying` got that answer with the rule, and passes without it.

By argument, the receipt can even be valid under the kept record. An assurance covers the report and not its guarantors, so both records' guarantors can sign one report. The holders of the valid guarantee may be liars, or outside the quorum that answers.

No other threshold helps. To three holders of six, an even split looks the same as a certificate with two liars that hide their assurances. Only two thirds without the report rule out a certificate, and the existing rules withdraw it then.

**Rejected, not built.** Counting an invalid reply as a denial lets a client with a false record deny certified packages. Withdrawing after a failed verification alone does the same on a validator.

**Fix, for reports that both sides signed.** The dropped side [copies the valid guarantee](package-of-both-sides-is-unreadable.md).

**Still open.** If more than a third list a report that has no valid guarantee, listings and followers fail on its slot until it expires.

- `reports_of_a_manually_dropped_record_fail_no_read` is the expected failure for an even split, and `certified_reports_of_a_dropped_record_fail_no_read` for a record that five of six held. That report is certified, so the second test requires it in the listing, the follower and the lookup. It used to require its denial, in assertions after the one that fails.
- `listing/test_repair_with_one_down_stops_listing.py`, from an independent tester of that attempt, showed that it also failed with one validator of the kept side down.
- A liar that lists the report counts towards that third, also after an automatic repair. No test covers that.

**With the ledger.** Only a record from before the first block, or of a fork, is still dropped. The switch deleted the revalidation with its tests. Ported to `dropped_records.rs`, three of them failed, so it is back. A lookup now omits an invalid guarantee once the ledger has expired its report. If more than a third hold a report without a valid guarantee, the entry stays pending or is certified, and a listing of its slot fails. Followers and listings of later slots now work. By the argument above no rule can decide that report, so `docs/guarantees.md` counts those holders as lying.
