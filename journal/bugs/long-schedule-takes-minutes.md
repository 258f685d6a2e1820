# A long schedule took minutes to fetch

The black box's `years` profile found it: `verify --online` ran into the 90 s limit, and a wiped validator did not become complete in 60 s.

**Cause.** Neither hung. The 4,400 records are 35 pages. For each page, the signers of the present head were unknown, so the search gave the last known roster 3 s to contradict it, and that roster had stopped long ago. The commands used 0.6% of a CPU, and the wiped validator synced after 113 s.

**Wrong guess.** That each page verified all later records again. The proof fetches only the authority's handovers.

| Option | Verdict |
|---|---|
| Take all records of the first accepted head | The only source of the old pages could then fork a later page, which running validators would have contradicted. |
| Wait only once for each silent validator | Each page has another roster. |
| Fetch 16 further pages from one sender, and ask their rosters concurrently | Chosen. It sends the same requests, and leaves a contradicted page to the search. |

**Tests.** `client_waits_only_twice_for_the_stopped_rosters_of_twenty_pages`, and `only_source_of_old_pages_misleads_no_client_about_a_later_page` for the first option.

**Limits.** Before the first block there is no head, so each page still waits.

## Two further faults of the same profile

Both symptoms were gone in the next two runs, and a wiped validator became complete in 13 to 22 s. Each run still failed one of its 12 reads from only R validators. The profile has not run since the second fix.

| Fault | Fix | Test |
|---|---|---|
| A receipt's eight authority handovers took one search each, of up to 4 s. Reads took 1 to 21 s, and one exceeded 30 s. | The last record is fetched first, and its reply has all handovers. Reads then took 1 to 5 s. The rosters in between are no longer asked, as in a submission. | Only the profile |
| A read failed with `UnconfirmedRecord` for an old epoch that its receipt did not need. By reading, any validator could cause that by sending an old signed record without a proof. | Such a record matters only if one of the receipt's epochs has no final record. | None. A simulation with one stale validator also passed without the fix, and was removed. |

## A sender that withholds pages

All further pages came from one sender (K21), which could refuse, delay or shorten them. With one record in each page, the wait was longer than before the first fix.

The senders of the proven page now take turns. Each has 5 s in all for a round of 16 pages, and one that fails or adds no record leaves that round. The head's hashes still decide which records count. Asking all senders for each page was rejected, since it multiplies the download.

`sender_that_withholds_records_delays_a_long_schedule_by_seconds` fails without the fix. If all senders of a search are faulty, that search gains only its own page, and the next one draws another sample.
