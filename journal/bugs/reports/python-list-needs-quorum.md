# With a third down, Python lists nothing on a network that is older than its retention

- **Kind:** failed read, with an ordinary fault. The fix of `client_clock_without_quorum` caused it.
- **Promise:** reads continue with a third of the validators down (docs/guarantees.md).
- **Trigger:** two of six validators are down, and the default `from_slot` of 0 is past retention. All clocks are correct.

**Got:** `list_packages(0)` raises `UnavailableError: 4 validators answer, expected 5`, while `coreguard list` prints the package. In the control, on a young network, Python lists it too.

**Cause:** if the range starts before the first retained slot, `list_packages` (python/src/coreguard/listing.py) calls `fetch_confirmed_slot` outside its `suppress`, and that needs a quorum. Rust's `limit_to_floors` needs one only to lower the local slot.

**Elsewhere:** `check_retention` and `order._fetch_sources` call the same function.
