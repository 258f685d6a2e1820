# RPC calls a ticket delivered without naming the validators that lack it

**Promise:** `Delivered` lists the validators that did not acknowledge (TICKET-5).

**Trigger:** One of six validators is down during a lottery.

**Got:** `tickets --key` has `missing: [3]`. `coreguard_tickets` gives only `delivered` and a count. 2 of 2 runs.

**Cause:** `OwnTicketView::from` in crates/rpc drops `missing`.
