# One lying validator keeps Python's `list_packages` from ending

- **Kind:** a hang, for as long as the validator likes.
- **Promise:** a listing has each certified package if at most a third of the validators lie (docs/guarantees.md). "Stop asking a validator that lists a position without a valid guarantee" (docs/protocol.md).
- **Trigger:** the network is older than its retention. One of six validators answers each CE 208 with a full page of invented positions in the first requested slot, and denies them over CE 205.

**Got:** `list_packages(0)` has not returned after 60 s and several hundred pages. If the invented positions are in a recent slot, eight of eight listings are complete.

**Cause:** `Listing._add_guarantees` in python/src/coreguard/listing.py tolerates a missing guarantee whose slot is about to expire. The lister is never excluded, and its last position limits each round. `poll_pooled` prefers the validators that answered last, so the mock is asked every time.

**Elsewhere:** a new follower's first pass starts at the same slot.
