# Audits, order, admission and saved time: what held, and leads

An independent tester of the fixes after 61e5710 wrote this. The five finds are in `checks/system/` (`test_burst_takes_late_reservation`, `test_chain_by_root_is_reversed`, `test_lost_floors_taken_for_upgrade`, `test_lost_running_times_delay_deletion`, `test_outage_after_refills_stalls_audit`).

## What held, on six validators

- 80 packages with shared parents over five retention periods, with one validator at a time killed. All 64 audits, each in a child's last 14 slots, were valid.
- After five replacements, with and without a key rotation: `verify`, `verify --online`, `fetch` and `audit` of an old receipt. They also succeeded with two validators down, and after the schedule had ended.

## Not tried

- 46a0520, 1a15b1d, 4c5b269 and the release of a predecessor in 7b63aa0 were only read.
- A resumed submission in the state of `imports/test_outage_after_refills_stalls_audit.py`.
- A `state/time-floor` that loses its tail copies may count as that of an earlier release, which discards an intact running time.
- `verify --online` of a forgery while only validators with empty disks answer.
