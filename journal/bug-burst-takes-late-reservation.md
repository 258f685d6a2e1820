# A burst takes the reservation of a single late package (open)

An independent tester of the last fixes found it with `verdicts/burst_takes_late_reservation`, which is the expected failure. Its report has the trigger and the runs.

**Cause.** Since 3e1169b, `ReportBudget::find_reservation` (crates/node/src/guarantor/report_budget.rs) gives the late reservation to the burst's second package, even if the unreserved part could pay for it. `is_first_package` excludes anchors before the rotation, so the late package waits for the backlog.

No fix has been tried.
