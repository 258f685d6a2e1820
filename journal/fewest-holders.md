# Showing the fewest holders, and deferring replacements by them

**Problem.** `status` counted the holders of four packages from across the retention period. An outage of a minute affects a 40,000th of that period, so the samples missed it. The metrics and the dashboard had no such figure. The authority had the opposite fault: a validator that lacked one shard counted as holding none, so 9 incomplete validators of 24 deferred a replacement although packages had 22 holders.

Each validator now reports the anchor slots in which it may lack a shard (CE 217). The validators that answer, less the most that are incomplete in one slot, bound the holders of every recoverable package from below.

| Option | Used by | Why |
|---|---|---|
| That bound | The authority | A decision needs a bound that holds for every package. It errs only towards deferring. |
| That bound, shown to operators | Nobody | A slot that is not synced counts as incomplete. Without a quorum no validator syncs, and an unsure report makes a slot incomplete for all, so the bound is 0 while every package is readable. It also omits unrecoverable packages. This follows from the code, and was not built. |
| Counting holders with CE 232 in the 16 ranges in which most validators are incomplete | `status`, the metrics and the dashboard | The figure is that of a real package. Nothing is counted while all validators are complete. |
| Counting every package of those slots | Nobody | At 1,023 validators one slot takes 12 MB of requests, and a minute's outage has ten. |

`status` lists the packages at any validator, and verifies the guarantees of the eight with the fewest holders. A validator's monitor lists its own store, which is verified already. Both leave out a package below a quorum until its slot is decided, since it may be uncertified.

**The remaining time** is that of the slowest validator, because each restores its own shards at its own `repair_mbit`. A validator with unsynced slots and no known missing shard gives no estimate, and not 0.

**Limits.** The authority counts per slot, so validators that lack different packages of one slot still add up. An unsure report defers replacements during a handover, as it did before. A count reads at most 64 packages at 1,023 validators. A validator's monitor cannot count a package that it has not synced.

**Cost.** A survey has two more small requests per peer. While a validator is incomplete, it has a second round of at most 2.4 MB.

**Tests.** `replacement_is_deferred_by_the_holders_of_one_slot_and_not_by_incomplete_validators`, `package_with_the_fewest_holders_is_found_among_complete_ones`, and `crates/rpc/dashboard/test/repair.test.js` on processes.

**What failed.** A first version took the listing from any validator. One that had missed a package listed only the others, so `status` showed 12 holders in place of 9.
