# A sender whose disk stalls is not told that its tickets failed

**Promise:** The sender has its outcome just after the half-lottery point at the latest (TICKET-1, TICKET-3).

**Trigger:** A sender's `fdatasync` stalls after it has submitted its tickets on time.

**Got:** Both tickets are `pending` 15 slots after the window, whose limit is one slot. They become `Failed` only when the stall ends. 2 of 2 runs.

**Cause:** `Session::publish_outcome` (crates/node/src/tickets/sender.rs) awaits `store` without a deadline before it logs, shows or announces the outcome. It goes on only after an error.
