# One validator that is down stops `follow --audit` after two refills

**Promise:** Reads continue with a third of the validators down (CORE-7), and `follow` returns each certified package (FINAL-3).

**Trigger:** Two of six validators are refilled in turn after a parent's expiry, and are complete again. One other validator then stays down. The network still certifies packages.

**Got:** `follow --audit` prints neither the child nor a later package in 30 s, and logs "5 validators answered, but the quorum is 6; retrying the audit". 3 of 3 runs. It prints both as valid without the outage, and at 7ca466c with it.

**Cause:** Since a43a1ec, `Client::fetch_expired_roots` (crates/client/src/expired_roots.rs) needs the root from two thirds, and a refill does not copy roots. The silent validator could be the fourth holder, so `is_audit_retriable` holds until it returns or the child expires.
