# A validator that is no proxy learns who made a ticket

**Promise:** A ticket's proxies, and only they, learn who made it (TICKET-6).

**Trigger:** One of twelve validators acknowledges every ticket but one, of which it is no proxy.

**Got:** At the start of the window's last tenth, exactly one validator sends it CE 209: the ticket's maker. 2 of 2 runs. If it acknowledges all tickets, none does.

**Cause:** `Session::deliver` (crates/node/src/tickets/sender.rs) probes the validators that have not acknowledged its own ticket, at the fixed time `reachable_from`. Other validators send no such probe, so `probe_recipients` links the ticket to its sender.
