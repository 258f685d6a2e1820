# With a time offset, a restored validator never synced after replacements

Found by an independent tester of restores, with `clocks/test_offset_blocks_restored_validators.py`, also with `--single`. The network kept an offset of an hour, two of six validators had been replaced, and two others started on empty disks. They stayed `syncing`, so all receipts stopped.

**Cause.** A validator took a floor only from the roster of its wall clock's epoch, of which too few still ran.

**Fix.** While two thirds have not confirmed its time, and a later record changes the validators, a validator asks three peers per second for their floors. If one is in the epochs of a later roster, it asks the members of all rosters from its own epoch on. `LaterRosters::select_floor` accepts a floor in the epochs of one roster only if:

- more than a third of that roster and of every later one have a floor in those epochs. If that roster is retired or current, this includes an honest current validator.
- no earlier roster has more than a third with another floor, this validator included. If that roster is a future one, the current validators thus contradict it.
- one validator of the wall clock's roster has such a floor. So a future roster cannot use an outage of all current validators.

The existing poll then confirms the time with the new roster. No message or signing rule changed.

**Tests.** `empty_disks_take_the_offset_from_a_later_roster` and `third_of_liars_does_not_raise_the_adopted_floor` fail without the fix. `roster_that_may_be_retired_moves_no_time` fails without the first condition's later rosters, and `future_roster_moves_no_time` without the second condition. No test fails without the third alone, because the sample of three peers requires nearly the same.

**Rejected.** The clients' rule, more than a third of the claimed roster, lacks the first two conditions. A first draft built the roster of every record in each round, at a cost that grows with the offset. `Schedule::list_validator_changes` reads only the changes.

**Cost.** The poll waits up to 5 s per 64 stopped validators. A restore also waits while at most a third of a scheduled future roster runs.

**Still open.** The first two have expected failures.

- No other validator of the wall clock's roster has the network's time: `empty_disk_takes_the_offset_after_all_its_peers_were_replaced`. The validator then sees exactly what it sees with a correct clock, an outage of its peers and a lying future roster. No rule can follow the one and refuse the other.
- More than a third of the wall clock's roster can move the time even if they are retired, as before this fix: `retired_roster_of_the_wall_clock_moves_no_time`. The validator cannot tell that they are retired.
- By the same argument, more than a third of a future roster and one faulty current validator together can move an unconfirmed validator that, with the honest peers that it reaches, is at most a third. That is the view of the restored validator of `--single`.
