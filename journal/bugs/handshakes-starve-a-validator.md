# After a mass return, some validators never finished their handshakes

The project's own runs of [`outage.toml`](outage-recovery-on-one-host.md) showed it. In two runs of three, the network made about 12,000 dials per slot for over ten slots, and 14 and 40 returned validators never reached a quorum. One of those runs also counted its lost datagrams: 4.4%.

**Cause,** inferred from those counts and the code, since the validators' logs were not kept. A validator accepts handshakes as fast as they arrive. With a thirty-second of a CPU, the peers' answers then wait in its socket for longer than the 15 s of a handshake. It gives them up, every peer dials again, and that takes all of its CPU time again. About 30 such validators would explain the dials.

**Fix.** A handshake does not time out while its endpoint has unread datagrams.

**Test.** `handshakes_do_not_time_out_behind_the_backlog_of_their_socket` has 300 peers, and charges 20 ms for each datagram.

| Milliseconds per datagram | Before: dials in 120 s, and connected peers then | With the fix | The first attempt |
|---|---|---|---|
| 10 | 300; 300 | 300; 300 | 412; 300 |
| 15 | 550; 300 | 344; 300 | |
| 20 | 1,483; 79 | 360; 300 | 1,574; 78 |
| 40 | 1,131; 198 | 548; 210 | |

**Result.** None of three runs of the scenario had the storm, and every returned validator reached a quorum. They ran on another host than the earlier ones, and the scenario still fails.

**The first attempt** accepted only ten validated handshakes per second during a backlog. Two runs of the scenario had no storm with it, but in this model, where an ignored dial costs as much as an accepted one, it made the livelock worse.

**What remains.** A dialer that has got a Retry still gives up after 15 s, and at 40 ms per datagram the model never has all peers connected at once. Under a lasting flood, half-open handshakes stay until the socket is empty at one of their deadlines.
