# Four smaller false statements of the dashboard

Found by an independent tester of the dashboard (D6, no script).

| Statement | Cause | Fix |
|---|---|---|
| A lookup's "this validator does not" stayed after it had synced | The lookup ran once | The page repeats the local lookup every 2 s until it finds the package |
| A refused package was "In progress" | Only a finished job had failed, but a job lasts until its deadline so that another submission can resume it | `Timeline::is_refused` is set once its last source has failed, or both co-guarantors have refused |
| "Certified on time" counted cells to which nothing was sent | Stalled cells were in the denominator | They count as unknown |
| "0 of 6 work" and "ends in 0.0 ms" after the schedule's end | The tiles had no text for it | "No validator is scheduled" and "Ended" |

**Test.** The last five tests of `crates/rpc/dashboard/test/verdicts.test.js`, which all fail at 5c6e8ca.

**Cost and limits.** One more local call every 2 s while the page shows a package as not found. A running timeline of `coreguard_timelines` now has the co-guarantors' refusal as its `failure`.
