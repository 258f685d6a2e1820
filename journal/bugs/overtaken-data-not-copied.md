# Data that a shared clock jump had overtaken was not copied

It was a known issue, left by `bugs/shared-clock-error-deletes-data.md`. In the simulation, an empty disk called itself complete without that data, and all six replaced validators were told that they may stop although their successors lacked it.

**Cause.** A validator closes expired slots without comparing them.

**Fix.** An empty disk takes the time by which its peers delete (`bugs/lost-running-time-deletes-overtaken-data.md`). It keeps following two thirds of them, so the offset is not passed on without end, which was the earlier objection. `custody/overtaken.rs` records the skipped slots, reads their seals from all holders since, and stores what more than a third hold. Handover and repair supply the shards, and the status counts both. CE 208 skips the empty slots of the jump.

No voting rule changes: nobody states an exclusion of an expired slot, or assures its reports. A predecessor can therefore prove no exclusion there, and instead omits a report that at most a third can hold.

**Tests.** `empty_disks_regain_overtaken_data_and_delete_it_with_their_peers`, `successors_of_all_validators_copy_overtaken_data_before_their_predecessors_may_stop`.

**Cost.** A refill takes at least one more round of seals, and copies the expired data that its peers have not outlasted.

**Left open.** [Listings](overtaken-data-not-listed.md) and [`status`](status-omits-overtaken-predecessor.md) were fixed later. [Imports](overtaken-data-not-imported.md) are still refused.
