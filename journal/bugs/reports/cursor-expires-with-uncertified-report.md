# A short pause of `follow` expires its cursor, because of a report that nobody has shards of

- **Kind:** false error that ends a follower for good. The fix of `follow_drops_waiting_packages` caused it.
- **Promise:** a saved cursor resumes after any crash, and expires only if a package may have been missed (docs/builder-guide.md).
- **Trigger:** two guarantors crash after sending a guarantee, before they serve its shards. No builder waits for it, so nobody withdraws it. The follower runs throughout its retention, and is stopped only for the 4 slots around its expiry.

**Got:** `follow` exits with "packages may have expired unseen", although no validator ever had a shard. Its only advice, to start without the cursor, repeats every retained package. In the control, without the guarantee, it resumes.

**Cause:** the position stays in `Cursor::undecided`, while `Follower::uncertified` (crates/client/src/follow/mod.rs), which exempts it, is not saved. A follower that runs periodically is hit almost every time.

**Elsewhere:** Python's `_uncertified`, and every reconnection of a JSON-RPC subscription.
