# Leads from the test of the last fixes

An independent tester read f2e7759, d366e03, 4d36881, 2d1763d, 37e8f13, ae40992, 17a32b3 and 01cc4b0. The three finds are in `checks/system/` (`test_authority_started_first_ignores_edit`, `test_lost_running_times_outvote_jump`, `test_one_new_shard_releases_predecessor`). All runs had six validators.

## Tried without a find

At f2e7759, once each:

- After a shared clock jump: two emptied disks, three with a fourth validator down, and two lost `state` directories with two others down. Every validator served the overtaken shard afterwards.
- An authority that starts after three keys are lost and replaced.

At 0673255:

- `node --records` after five replacements and the loss of every `logs/schedule`, on a successor and on the original validator, and a later restart without the option.
- A predecessor on an old backup, started before or after its tenure ended. It was not released.
- Rolling upgrades from 5c6e8ca and 6912f48 with a new authority, gateway and follower. All 24 puts succeeded, and neither the authority nor the gateway exited. From 6912f48, the follower logged a missing quorum during the upgrade, and had returned each of the 25 packages once at the end.

## Not tried

- Followers' cycles, disputes and CE 218: the Rust changes were only read, and the Python changes were not.
- `node --records` with a file that has a contradicted record, if the service manager passes it at each restart.
- The delay of 1 s per page for a client that reaches only its bootstrap peer.
- If all four validators of `lost_running_times_outvote_jump` confirm an upgrade, the other two may adopt their time and delete the last shards.
