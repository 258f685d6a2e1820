# A chain used 40% of an uplink that needs seconds for each block

**Found by** the author of the first flow control, in the simulation, and left as an expected failure.

**Cause.** Each package judged its guarantors as if the link were fast, and each extra copy, cancelled upload or move to another core slowed the link further.

**Fix.** The window knows when its link is congested, and the failover then uses one lead and waits longer. [Flow control](../flow-control.md#congestion) has the rules, the figures, the wrong guesses and what remains.

**Cost.** On a congested link, a dead guarantor is noticed after 4 s.

**Tests.** `chain_fills_an_uplink_that_needs_eight_seconds_for_a_block`, with its bounds unchanged, and `chain_fills_an_uplink_that_has_a_tenth_of_its_rate_and_then_drains_its_backlog`.
