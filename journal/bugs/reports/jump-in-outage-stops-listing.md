# A clock jump stops `list` while a third of the validators are down

**Promise:** Data that a jump overtakes "is read, listed, repaired and handed over" (docs/operator-guide.md), and reads continue with a third down (docs/guarantees.md).

**Trigger:** Two of six validators are down, and the clocks of the other four then jump.

**Got:** `list` fails with "0 synced validators sent a listing" for at least 100 slots, although the package's slot is 30 slots older than the outage. Two runs of this script and two exploratory runs showed it, the latter also with Python. `fetch` works, and `list` recovers once the two return. Without the jump it succeeds.

**Probable cause,** from the code: after the jump the four count as syncing, because no quorum confirms their floor. `extend_recent` (crates/node/src/custody/recent.rs) starts a new range, and the gap before it stays open. `check_list_request` (crates/node/src/reads/guarantees.rs) then calls no range synced that includes the gap.
