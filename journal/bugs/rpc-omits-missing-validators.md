# RPC did not name the validators that lack a delivered ticket

An independent tester of the ticket lottery found it, with `tickets/test_rpc_omits_missing_validators.py`. `tickets --key` gave `missing: [3]`, and `coreguard_tickets` only a count.

**Cause.** `OwnTicketView` dropped the field.

**Fix.** A delivered ticket has `missing`, in the method, the subscription and the dashboard's data.

**Test.** `delivered_ticket_lists_the_missing_validators`.

**Cost.** Up to 340 indices per own ticket in a reply.

**Failed attempts.** None.
