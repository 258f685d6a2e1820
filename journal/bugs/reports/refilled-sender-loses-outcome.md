# A sender that restarts on an empty disk during a cut shows no outcome

**Promise:** The sender of an on-time ticket that reaches nobody is told that it failed (TICKET-1, TICKET-5). It is the bug of `tickets/test_lost_disk_hides_failed_ticket.py`, with an earlier restart.

**Trigger:** A sender that is cut off submits its tickets, and restarts on an empty disk before the on-time limit. The cut ends after the window.

**Got:** The tickets are in no pool, and `tickets --key` lists no own ticket, also after the cut. 2 of 2 runs. `coreguard_failed_tickets_total` does rise. After a restart beyond the limit, both have an outcome.

**Cause:** `Session::prepare` (crates/node/src/tickets/session.rs) calls `fail_unrecorded_tickets` only if the process started after the limit. If the clock is confirmed after it, `generate_tickets` counts the attempts as dropped before their submission, and stores no outcome.
