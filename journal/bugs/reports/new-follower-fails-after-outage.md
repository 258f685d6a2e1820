# New followers fail on a healthy network after an outage

**Promise:** A follower returns the retained packages "and then new ones as they are certified" (docs/builder-guide.md).

**Trigger:** Four of six validators are down for 50 slots. A new follower starts 50 slots after their return, with all six ready. No clock jumps. An outage of all six, of which two return 50 slots before the others, has the same effect (one exploratory run).

**Got:** The CLI and Python both return the retained packages and then exit with `ExpiredCursor`, in 3 of 3 runs. The slot that they name had expired about 40 slots before they started. Both keep running without the outage, after an outage of three validators or an equal outage of all six, and with the binary of 0.2.0.

**Cause,** from the code: the four validators' running times lag by the outage, and those of the other two do not. `select_stored_anchor` (crates/client/src/retention.rs) and `fetch_first_stored_slot` (python/src/coreguard/clock.py) take the third highest. Since 1c1b771, a new follower thus starts at packages that only four validators store, while the quorum is five. CE 243 confirms no expired slot, so those packages become undecided, and their deletion ends the follower. The lag lasts for one retention period.
