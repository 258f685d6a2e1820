# A burst takes the reservation of a single late package

**Promise:** A rollup's first package of a slot is admitted whatever its backlog (ADMIT-1).

**Trigger:** The only rollup of an idle core sends four packages in the first slot of a rotation. Its only package of the slot two before then arrives.

**Got:** `RateLimited`, with a retry after half a slot. 3 of 3 runs. It is admitted if all that happens three slots later, and at 7ca466c.

**Cause:** Since 3e1169b, `ReportBudget::find_reservation` (crates/node/src/guarantor/report_budget.rs) gives the late reservation to the burst's second package, even if the unreserved part could pay for it. `is_first_package` excludes anchors before the rotation, so the late package waits for the backlog.
