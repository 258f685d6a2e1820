# After the schedule ends, one dead validator stops listings

Found by an independent tester of the known issues, with `listing/test_schedule_end_stops_listing.py`. `list` and `follow` returned nothing.

**Cause.** Retired validators can hide later records, so a final answer needs all of the last record's validators.

**Attempt.** `list` prints what two thirds list, and then fails as possibly incomplete. Both followers return what a quorum holds, without moving the boundary. Accepting a quorum's word for completeness was rejected: five retired keys of six would then hide packages, as `retired_rosters.rs` shows.

**Test.** `follower_returns_packages_after_the_schedule_has_ended_with_a_validator_down`. `test_listing_beyond_the_known_schedule_needs_every_validator` covers Python. The script still fails, because it needs `list_packages` to succeed.

**What remains.** Python's `list_packages` and Rust's `list_guarantees` promise a complete list, so they still fail. Python's `IncompleteListingError` has the listed packages, and Rust has `list_known_guarantees`. Success is impossible: to a new client, the script's network is the same as five retired keys that hide a later record and its packages, with the sixth stopped. That holds for old slots too, whose shards have moved to the successors. The Rust follower stops after about 4,096 packages, because each enlarges its cursor.

**A second review** found no fix either. The two cases differ only in what the sixth validator would say, so the five would have to relay its signed seals. Seals are unsigned replies that nobody stores. Even stored ones would cover only the slots that closed while every validator was up, which is almost none at 1,023. Nothing was built.

**Since the ledger.** This is a stated limit, and the follower no longer stops. See `../ledger-clients.md`.
