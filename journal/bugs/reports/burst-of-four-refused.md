# An idle core refuses the fourth package of a burst

- **Kind:** delay, caused by 5c15548. Its journal entry records the cost, but the guide does not.
- **Promise:** "A builder may be up to four packages ahead of the core's rate" (docs/builder-guide.md).
- **Trigger:** a core lists four rollups. One sends four packages in the first slot of a rotation, and the others send nothing.

**Got:** the fourth is `RateLimited`. 2 of 2 runs. Two slots later, all four are admitted.

**Cause:** `ReportBudget::get_reserved_anchors` (crates/node/src/guarantor/report_budget.rs) now reserves 48 of 56 reports, and `share_margin` lets a lead take two of the other eight.
