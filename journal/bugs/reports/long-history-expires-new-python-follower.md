# A new Python follower of a long history ends with `ExpiredCursorError`

- **Kind:** a false error in plain use, without a fault. The follower returns nothing, and the new cursor that the error recommends fails again. It was shown only with 100 ms slots.
- **Promise:** a follower returns each retained package once (docs/builder-guide.md). `ExpiredCursorError` means that it was stopped for longer than retention, or that a package expired before a quorum confirmed it (python/README.md).
- **Trigger:** six validators have 100 ms slots, the network is older than its retention, and two cores retain about 3,000 packages. A follower starts with a default cursor.

**Got:** in two runs, 6 of 6 followers raise "the cursor is at slot 39, which is no longer retained" or the like after about 1 s, before their first package. The CLI's `follow` prints over 2,900 packages and keeps running. In the control, with 71 packages, all three return a package in 0.1 s.

**Cause:** `Follower._apply_retention` in python/src/coreguard/follower.py sets `has_advanced` before anything is listed, and leaves 8 slots until `_first_required_slot` expires. `Listing._add_page` then fetches and verifies up to 4,096 guarantees before it yields any. If that takes over 8 slots, `_list_slots` raises, although the caller has had no package and no cursor yet. With 6 s slots, the page would have to take 48 s, as with large outputs or a slow link.

**Elsewhere:** by the code, any other delay of 8 slots between those two steps has the same effect, such as an outage. Rust's `run_complete_poll` has the same margin for up to 2,048 guarantees.
