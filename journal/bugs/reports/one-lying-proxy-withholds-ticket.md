# One lying proxy withholds a delivered ticket if the sender is the other

**Promise:** Withholding a `Delivered` ticket from a validator that its sender cannot reach takes two colluding proxies, or one and a crash (TICKET-1, LESS-6).

**Trigger:** A sender is its own ticket's first proxy, and its link to one validator is cut. The second proxy forwards nothing, and sends empty reports. Six other honest validators reach both.

**Got:** The ticket is `Delivered`, and that validator lacks it at the half-lottery point. 2 of 2 runs that found such a ticket. If the second proxy is down instead, the validator has it.

**Cause:** `Sender::is_missing_confirmed` (crates/tickets/src/sender.rs) counts the sender among its two proxies, although it adds no path of its own.
