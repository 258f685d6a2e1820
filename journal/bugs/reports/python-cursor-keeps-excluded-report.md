# A Python cursor expires with a report that a quorum has excluded

- **Kind:** false error that ends a follower for good. The fix of `follow_drops_waiting_packages` caused it.
- **Promise:** `ExpiredCursor` means that the cursor, or a package that was still waiting for its quorum, has fallen out of retention (docs/builder-guide.md).
- **Trigger:** two guarantors crash after sending a guarantee, before they serve its shards. The follower records it as undecided. The builder then gets `ExpiredError`, so a quorum has excluded it. The follower keeps running, and is only stopped for a short time while that anchor slot leaves retention.

**Got:** every later start raises `ExpiredCursorError`, although nothing was missed. `coreguard follow` resumes from the same cursor. In the control, without the guarantee, both resume.

**Cause:** Python never removes an excluded position from `Cursor.undecided` before its expiry, as Rust's `drop_excluded` does. What exempts it, `Follower._uncertified`, is not in the cursor (python/src/coreguard/follower.py).

**Elsewhere:** if no builder waits, nobody withdraws the report, and Rust's cursor keeps it too. Its `uncertified` is not saved either. A follower that runs periodically then fails one retention after such a crash.
