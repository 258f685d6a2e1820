# One undecided report and one dead validator stop Python's listings and cursors of every core

- **Kind:** failed reads and a cursor that never advances, with one of six validators down. The fix of `list_trusts_unsure_validators` caused it.
- **Promise:** reads continue with a third down, and the cursor advances as slots close (docs/guarantees.md, docs/builder-guide.md).
- **Trigger:** a package of core 0 is guaranteed while only its two signers run. Three other validators return after its distribution window, and are unsure of it. The sixth stays down. The network certifies packages again.

**Got:** for core 1, `list_packages` raises "2 synced validators list the slots of range(0, 39), expected 4". Every complete pass of the follower fails likewise: its cursor was still at slot 0 in slot 144, and it finds packages only through single listers. `coreguard list` works. In the control, without that package, Python works too.

**Cause:** a validator calls a CE 208 page unsynced if the range has any unsure report, of any core (`check_list_request` in crates/node). Python needs two thirds of synced pages, or 16, even for slots that seals cover (`Listing._split_slots` in python/src/coreguard/listing.py).

**Elsewhere:** Rust's `list_guarantees` falls back to such pages for the whole remaining range once `list_sealed` stops at one slot.
