# Failed reads make an archive hide history, a fork or a dispute

A tester of the earlier fixes read these four, and a simulation confirmed each. All come from `CheckedStore`, which turns two failed reads into a damaged object, and from callers that took "damaged" for "absent".

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A follower without `--from-slot` skipped intact history. | It probed only a gap's last event for contents, which an undecided event or another builder's never has. | It probes the last event that the archive had to copy, and ignores a gap without one. | `false_gap_that_ends_with_an_unselected_event_hides_no_history` |
| After a fork, the writer overwrote the records of the old branch. | It compared only the last record with the ledger, and only for new events, so `--verify` never did. | Before every write of records, it compares the last readable one of the last 48. | `fork_overwrites_no_record_even_if_the_last_one_is_unreadable` |
| One second of 403 recorded a gap. | An unreadable last record counted as a replaced store. | Only a missing one does. | `unreadable_last_record_makes_no_gap` |
| A disputed package got one report. | An unreadable list of locations counted as empty, and an unreadable record as no rival. | The list is rebuilt from the events of the package's anchor slot, and such a rival stays. | `failed_read_hides_no_dispute` |

**Cost.** A damaged last record is now repaired only by `--verify`. A retry or a verification reads one more record for each batch.

**What remains.** A fork goes unnoticed if every record after it is unreadable. A rebuilt list misses a report that claims the hash for another core or slot, which the final order does not mark either.
