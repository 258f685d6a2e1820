# Tests of "Fix inheritance, release and readiness of successors"

An independent tester ran that commit on six validators. The four finds are in `checks/system/` (`test_liars_make_successors_deny_package`, `test_restart_after_upgrade_blocks_successors`, `test_uncertified_guarantee_blocks_release`, `test_unsure_successor_releases_empty_predecessor`).

## The changed tests

The Rust tests were read, not run.

| File | Verdict |
|---|---|
| `outcomes/test_undecided_with_one_validator_down.py`, `handover/test_lost_keys_block_closing.py` | As strict. Only the setting changed, and it names the killed key. Both passed, the first with `--replace`. |
| `successors.rs` | As strict. Two tests declare the same predecessors lost, and keep their timing and assertions. |
| `seal_model.rs` | Stricter, since it allows any number of silent predecessors. Skipping equal validators removes only duplicate states. The mutation test keeps its rule. |
| `gauges.rs` | As strict. It keeps the quota and the conditions on holders, and counts by the signing group. |
| `tally.rs` | As strict. Only constructors changed. |
| `addresses.rs`, `history_admission.rs`, `main.rs` | They only gain tests. |

The model assumes that a reader knows which successors are unverified, so it does not cover the waiver in `get_former_holders`.

## Runs without a find

- Four replacements under load, each predecessor killed as soon as it might stop. Every package stayed certified in each of four forms: emptied predecessors, a chain of emptied predecessors at one index, restarts of both sides with an emptied successor, and handovers between 5c6e8ca and this commit in both directions.
- Three successors that waited for their predecessors, which returned and stopped as soon as they might (two runs).
- `moved_successor_blocks_release`, `lost_keys_recovery_refused`, `lying_predecessor_stops_successor`, `upgrade_from_older_release_never_ready`, `upgraded_successor_ready_too_early` and `upgraded_successors_deny_old_packages`.

## Leads from reading

- At that commit, the README, the changelog and the operator guide still name `is_predecessor_lost`.
- A `lost_predecessor` that names no predecessor is ignored without a warning.
- A release does not wait for the successor's inheritance. A predecessor that returns within `READING_INTERVAL` of a failed reading may stop before it is read.
- One failed verification sets `is_blocked`, so an upgraded successor can be ready while it denies its shards.
- Not tried: the repair quota, a history that takes over 15 s to read, and more than six validators.
