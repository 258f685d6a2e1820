Status: open

# After the schedule ends, one dead validator stops listings

Found by an independent tester of the known issues, with `known/schedule_end_stops_listing`. `list` and `follow` returned nothing.

**Cause.** Retired validators can hide later records, so a final answer needs all of the last record's validators.

**Attempt.** `list` prints what two thirds list, and then fails as possibly incomplete. Both followers return what a quorum holds, without moving the boundary. Accepting a quorum's word for completeness was rejected: five retired keys of six would then hide packages, as `retired_rosters.rs` shows.

**Test.** `follower_returns_packages_after_the_schedule_has_ended_with_a_validator_down`. The script still fails on Python.

**What remains.** Python's `list_packages` and Rust's `list_guarantees` promise a complete list, so they still fail. The Rust follower stops after about 4,096 packages, because each enlarges its cursor.
