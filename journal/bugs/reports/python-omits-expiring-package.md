# Python's listing omits a certified package in its last eight slots

**Promise:** A client never calls a retained, certified package unknown, and `list` has each one of a core, if at most a third of the validators lie or have not caught up (docs/guarantees.md).

**Trigger:** Sixteen validators lack a package, here because their disks are full, and they are the last to answer a client. That needs at least 51 validators. The script stops 16 others after the certification, so that the client asks all 16. In a larger network, the usual sample has enough of them.

**Got:** From eight slots before the expiry on, `list_packages` returned an empty list without an error: in five or six calls in each of 3 runs. Earlier calls returned the package. So did every call without full disks.

**Cause:** `_list_confirmed` (python/src/coreguard/listing.py) reads no seals of the slots that `skip_expiring_slots` omits, but passes only `sealed_end_slot` to `Listing.fetch_batches`. That counts every earlier slot as sealed, so it takes the pages of 16 validators, synced or not. `Follower._run_pass` (follower.py) passes `closed.end_slot` in the same way, and then moves its boundary past those slots. The follower was only read.
