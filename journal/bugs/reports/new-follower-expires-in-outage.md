# A new follower that starts while a third of the validators are down ends as an expired cursor

- **Kind:** a false error that ends the follower, after an ordinary fault. In Rust it is a regression: release 5c6e8ca keeps running. Python had it before.
- **Promise:** a follower returns each certified package once, and retries while validators fail (docs/builder-guide.md).
- **Trigger:** the network is older than its retention, and its core is in use. Two of six validators stop for 10 s. Meanwhile a follower starts without a cursor, from slot 0.

**Got:** `follow` prints the retained packages, and exits with 1 during the outage: "the cursor is at anchor slot 35, but retention starts at slot 36, so packages may have expired unseen". Python raises `ExpiredCursorError` for the same slot. In the control, without the outage, both keep running.

**Cause:** without a quorum, packages are returned but the boundary stays. `Cursor::get_required_slot` of a cursor that has not advanced is then its oldest returned package, which is the next to expire. `run_unconfirmed_poll` in crates/client/src/follow/mod.rs now also runs after `TooFewAnswers`, and checks that slot. A complete poll gives a new cursor no claim to the slots that expire while it starts, but this poll has no such rule. Python's `_apply_retention` checks the same slot.

**Elsewhere:** the same poll runs after the schedule's end while one validator is down. `subscribePackages` uses the Rust follower.
