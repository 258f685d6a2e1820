# A validator that was no proxy learned who made a ticket

An independent tester of the ticket lottery found it, with `tickets/test_recipient_learns_ticket_maker.py`. It withheld one acknowledgement, and only that ticket's maker sent it CE 209 at the start of the window's last tenth.

**Cause.** A sender probed exactly the validators that had not acknowledged its own ticket.

**Fix.** Every member probes every recipient, whatever its own tickets' state, at `Timing::get_probe_time`. It skips those that have answered any traffic in the last tenth, which does not depend on its tickets unless the recipient is their proxy.

**Test.** `probes_do_not_reveal_the_sender_to_a_validator_that_lacks_its_ticket`, and `probes_are_spread_evenly_and_time_out_before_the_decision` for the rate.

**Cost.** With 1,023 validators and 600 slots of 6 s, each validator sends at most 1,022 status requests per epoch, over 84 s and at most 14 per second. A healthy network sent none before. The second probe of a pair is due 5 s after the first, which should make it unnecessary and leave about 6.5 per second. These figures are computed. No run of 1,023 validators has measured the effect on packages, which is largest if they share one host.

**Rejected without a trial.** Probing all recipients at once is the burst that `ticket-batches.md` removed. A random time or a few decoys still leave a small set of possible makers. Probing only those that no proxy reaches fails against a recipient that drops the proxies' packets. Without probes, colluding proxies could withhold a ticket from validators that the sender reaches.
