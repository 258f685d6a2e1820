# A short outage makes a follower skip retained packages without an error

**Promise:** `follow` returns each certified package once. A resumed follower skips none, and fails with `ExpiredCursor` if its cursor has fallen out of retention (docs/guarantees.md, docs/builder-guide.md).

**Trigger:** A follower resumes with its cursor in the last eight slots of retention. It loses the validators for about 2 s between its requests for the seals (CE 214) and for their lists (CE 215). The script restarts all validators, behind links with a delay of 150 ms.

**Got:** 2 to 4 of 24 followers, in 4 of 4 runs with an outage of 1.5 to 4 s, omitted two certified packages that were still retained. They printed a later package, and kept running without an error. Without the outage, all 24 print every package. So they did with an immediate restart.

**Cause:** `run_complete_poll` (crates/client/src/follow/mod.rs) counts a slot as closed if `anchor_slot < expired_end`, whatever its votes. It checks only that a quorum has sent seals. An index whose list was not fetched says nothing in `count_votes`, so the slot looks empty, and the boundary passes it. Python lists those slots with CE 208, and fails if too few answer.
