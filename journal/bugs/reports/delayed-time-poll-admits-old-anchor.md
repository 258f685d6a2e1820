# A guarantor without its log signs a package anchored before its restart

**Kind:** broken safety rule. **Promise:** A package "anchored before the validator started" is "signed only if the log has the same report" (docs/architecture.md).

**Trigger:** the network's time is 2 s ahead of all wall clocks. A guarantor restarts on an empty disk, and its inbound delay rises to 2 s right after it connects.

**Expected:** a refusal. **Got:** a signature for the slot of its crash. Two different reports were not shown.

**Repeats:** 3 of 3. The control exits with 0.

**Cause:** crates/node/src/chain/floor.rs, `fetch_reading`, counts a slow reply as agreement. `Step::ConfirmFloor` then takes the first signable anchor from `min_lead_ms`, a lower bound, and assumes that replies took at most one skew. It needs the upper bound. `confirm_floor` in agreement.rs never raises the anchor once the true floor is adopted. `compare_with` in clock.rs also accepts any round trip.
