# A refilled validator is called whole while it lacks a certified package

- **Kind:** a wrong answer to the operator, after an ordinary fault. It ends when the package's anchor slot closes. An operator who relies on it may empty the next disks too early.
- **Promise:** a restored validator is whole once it leaves `incomplete_validators` (docs/operator-guide.md), or once `unsynced_slots` and `missing_shards` are 0 (docs/monitoring.md). The package was certified on time, so this is not the known issue about repair.
- **Trigger:** two of six validators restart on empty disks under load, and their peers' replies cross a slot boundary. The script pauses the peers for up to 400 ms at a time. It first showed after a restore from a backup, with round trips of 30 to 120 ms.

**Got:** in 5 of 5 runs, within four rounds, `status` and the metrics call the validator whole, but it denies its shard over CE 232. In the first occurrence, that lasted for at least 14 slots. In the control, without the delay, it has every shard.

**Cause, by the code:** in crates/node/src/custody/recent.rs, `extend_recent` computes `late_end` from the slot before `compare_listings`, and `compare_listing` computes `first_live_anchor` from the slot after a reply. A report that is anchored between the two is neither copied as live nor covered by the round, yet its slot joins `recent`. In the first occurrence, the start was at slot 210.9 and the anchor was 204, which is `DISTRIBUTION_SLOTS` earlier.

**Elsewhere:** the same comparison follows a pause or a partition. `store_guarantees` also drops a live copy silently if its window ends before the commit. The same progress decides whether lookups and listings call themselves synced, so such a validator presumably denies the package there too. No client gave a false answer in these runs.
