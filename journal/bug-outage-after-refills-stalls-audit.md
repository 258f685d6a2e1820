# One validator that is down stops `follow --audit` after two refills (open)

An independent tester of the last fixes found it with `verdicts/outage_after_refills_stalls_audit`, which is the expected failure. Its report has the trigger and the runs.

**Cause.** Since a43a1ec, `Client::fetch_expired_roots` (crates/client/src/expired_roots.rs) needs the root from two thirds, and a refill does not copy roots. The silent validator could be the fourth holder, so `is_audit_retriable` holds until it returns or the child expires.

Without the retry, `soak/outage_leaves_import_unaudited` fails. Repairing the roots would fix both, and has not been tried.
