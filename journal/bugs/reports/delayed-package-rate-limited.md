# A first package that is three slots late is refused

- **Kind:** delay. The fix in 5c15548 and 8d2b7c8 covers only a constant lag.
- **Promise:** "A rollup's first package of a slot is admitted whatever its backlog", with at most four builders (docs/guarantees.md).
- **Trigger:** four rollups each send one package per slot to one core, with no flood. One package arrives three slots after its anchor, and its builder's later ones are on time.

**Got:** `RateLimited`, and a receipt only at the next rotation. 2 of 2 runs. A package that is two slots late is admitted.

**Cause:** `ReportBudget::find_reservation` (crates/node/src/guarantor/report_budget.rs) has released the package's own reservation, and offers that of `current_slot - 2`, which the builder's next package has used. `AdmissionRates::get_core_delay` then applies, and four packages per slot keep every backlog at `MAX_BACKLOG`.
