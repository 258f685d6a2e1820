# After a mass return, some validators never finished their handshakes

The project's own runs of [`outage.toml`](outage-recovery-on-one-host.md) showed it. In two runs of three, the network made about 12,000 dials per slot for over ten slots, and 14 and 40 returned validators never reached a quorum. One of those runs also counted its lost datagrams: 4.4%.

**Cause,** inferred from those counts and the code, since the validators' logs were not kept. A validator accepted up to 1,024 handshakes as fast as they arrived. With a thirty-second of a CPU, the peers' next packets then wait in its socket for longer than the 15 s of a handshake. Every peer dials again, which takes all of its CPU time again. About 30 such validators would explain the dials.

**Fix.** While its socket has not been empty for a second, an endpoint answers new dials with a Retry, and accepts one validated dial per 100 ms. It ignores the others, whose senders retransmit. Spoofed addresses cannot take those turns.

**Result.** Neither of two runs with the fix had the storm, every returned validator reached a quorum, and no datagram was lost. That is weak evidence, since one of three had no storm before. The scenario still fails.

**Test.** `validator_with_a_backlog_accepts_few_handshakes_at_a_time` shows the limit, but not the livelock.

**Cost.** A validator whose executor is saturated by datagrams accepts ten connections per second, also from clients.
