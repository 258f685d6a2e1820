# Validators that lost both time files after a clock jump deleted retained data

An independent tester of the last fixes found it with `clocks/test_lost_floors_taken_for_upgrade.py`. After a shared clock jump, all validators restarted without `state/running-time` and `state/time-floor`, and deleted a package at a quarter of its retention.

**Cause.** `RetentionClock::load` took a missing floor for a directory of 0.1.0, and two thirds of such validators confirmed an upgrade.

**Fix.** No missing file shows an upgrade any more. A directory counts as one of 0.1.0 only if it has `state/settled-end`, which no later release writes, and neither `state/closed-slots` nor `state/checkpoint`. So the loss of all of `state/` is safe too.

**Tests.** `lost_state_files_are_not_taken_for_an_upgrade`, and `upgrade_from_a_release_without_a_floor_does_not_delay_deletion` for the exception.

**Cost.** Release 0.1.0 first saves that file after 32 settled slots. If a younger network is upgraded all at once, its data is deleted one retention period after the upgrade.
