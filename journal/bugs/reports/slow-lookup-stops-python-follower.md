# One lying validator stops a Python follower with a slow reply

- **Kind:** a silent stall. By the limits in the code it lasts up to 70 minutes, and can repeat in the next pass.
- **Promise:** a follower returns each certified package if at most a third of the validators lie (docs/guarantees.md).
- **Trigger:** one of six validators lists 256 invented positions over CE 208. It announces a CE 205 reply of 16 MB, and sends 5,000 bytes per second.

**Got:** most of four followers lack a package 75 s after its receipt. If the mock denies the reports at once, all return it.

**Cause:** `Listing._add_guarantees` in python/src/coreguard/listing.py asks the lister alone, without a hedge. `Peers.query_once` extends its timeout by a second per 4,000 bytes, and `request_lookups` allows 64 KiB per key. Each pass has a new `Listing`, which forgets the excluded validators.

**Elsewhere:** `list_packages` uses the same function.
