# Connections that end at once are redialed at the pace of dead peers

In one start on 32 machines, idle validators were not all connected after 87 s. The project's own review of that run found this cause in the code. That the start took this path is a guess.

**Cause.** A connection that ended within a second of its dial was queued as a probe, of which there are 8 per 750 ms. An answered probe earns eight more, but only if its peer counted as unreachable, which these did not. So 1,022 took 96 s.

**Fix.** Such a peer returns to the dialer's queue, one second after its last dial. That queue advances with each completed handshake. A peer that does not answer still goes to the probes.

**Test.** `validators_whose_first_connections_end_at_once_are_redialed_at_the_pace_of_handshakes` in `crates/network` requires 200 connections within 2.5 s, and fails without the fix.

**Cost.** A validator that closes every connection is dialed once a second, as one that waited for a second already was.
