# One lying validator ends new Python followers with `ExpiredCursorError`

- **Kind:** a follower ends without returning a retained package, and a new cursor fails again. The fixes of `follow/test_slow_lookup_stops_python_follower.py` and `listing/test_endless_pages_stop_python_listing.py` do not hold in combination.
- **Promise:** one lying validator can no longer stop a follower with invented pages or a slow reply (CHANGELOG.md).
- **Trigger:** the network has 1 s slots, and is older than its retention. One of six validators lists 4,095 invented positions in the first slot of each CE 208 request, and sends its CE 205 replies at 5,000 bytes per second.

**Got:** in two runs, 6 and 3 of 6 followers with a default cursor raise `ExpiredCursorError` after 33 s. If the mock denies the reports at once, all return the package within a second.

**Cause:** `Listing._add_guarantees` in python/src/coreguard/listing.py tolerates missing guarantees of an expiring slot, so it keeps the lister, and waits `_LOOKUP_HEDGE_DELAY_SECS` for each of its 16 batches. `Follower._list_slots` then finds that `_first_required_slot` has expired.

**Elsewhere:** pages are verified in turn, so by the code each further liar adds 32 s, also to `list_packages`.
