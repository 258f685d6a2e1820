# With a time offset, a restored validator never syncs after replacements

**Promise.** A validator that starts on an empty disk or a backup "signs new packages within seconds", and a third may be restored at a time ("A lost disk" in `docs/operator-guide.md`). One whose clock is behind keeps the network's time ("Wrong clocks").

**Trigger.** All clocks are an hour ahead for a few slots and are corrected, so the network keeps that offset. Two of six validators are replaced, and stop once they are in `replaced_may_stop`. Two others then start on empty disks, with every current validator in `bootstrap_peers`.

**Seen.** Both stay `syncing`, and no package gets a receipt, in two of two runs. With `--single`, three are replaced, and one empty disk never syncs (one run). A loaded network showed the same after two backups from before the offset were restored, for the three minutes that were observed. Without the offset, the script passes. By the code, it lasts until the wall clock reaches the epoch of the replacements, which takes as long as the offset.

**Cause.** The validator has all records, but takes its peers from the epoch of its own wall clock: see `list_mesh_peers` in `crates/node/src/chain/schedule.rs`, and `sample` and `count_connections` in `chain/peers.rs`. `FloorKeeper::follow_peers` in `chain/floor.rs` polls only while two thirds of that roster are connected, and `select_step` adopts a floor only from more than a third of it. The successors are never asked. Clients handle this case in `find_claimed_roster`.
