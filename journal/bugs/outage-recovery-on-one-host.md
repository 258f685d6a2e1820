# One host no longer recovers from an outage (open)

The project's own benchmark of `scenarios/outage.toml` showed it, on an otherwise idle host of 32 CPUs, with e29aff99 built without LTO.

| Run | The host's CPUs waited, s | Light packages inside their slot, 8 to 17 slots after the return | Failed checks of restarts, of 680 |
|---|---|---|---|
| 1 | 23 | One validator was not ready after 81 s, so it did not start. | |
| 2 | 18 | 1.6% | 88 |
| 3 | 1,356 | 0% | 188 |

No numbered invariant failed. On other hosts, and at least partly with LTO, e94e9b63 passed three runs of six, and 8d0d79b8 one of three. So **this is probably a regression,** although no run had both on one host.

## The second look
Each row is one run on one host of 32 CPUs at full count. The letters are hosts. Only C had LTO.

| Host | Code | The host's CPUs waited, s | Dials per slot in slots 34 to 39 | Validators that never had a quorum | Light packages inside their slot |
|---|---|---|---|---|---|
| A | e94e9b63 | 86 | It had not ended after 520 s, where the others take 390 to 440. | | |
| A | 6e374812 | 7 | 10,000 to 13,000 | 14 | 0.2% |
| A | The same, repair without a minimum share and several times slower | 3 | 0 | 0 | 55% |
| C | Repair eight times slower on this host | 613 | 7,000 to 13,000 | 40 | 0% |
| D | 6e374812 with a [limit on handshakes, since replaced](handshakes-starve-a-validator.md) | 3 | 0 | 0 | 25% |
| D | The same | 18 | 0 | 0 | 9% |
| E | 4dcc02b3, in which [no handshake times out behind a backlog](handshakes-starve-a-validator.md) | 55 | 0 | 0 | 23% |
| E | The same | 4 | 0 | 0 | 58% |
| E | The same | 12 | 0 | 0 | 52% |

The validators without a quorum are half of the testbed's missing checks of restarts. One further run on each of C and D did not start, because validators were not connected after 81 s.

**The regression is neither shown nor excluded,** since the release gave no result on host A.

**A wrong guess** was that the repair's minimum share is the main cause. Dividing it among the validators of a host changed nothing visible, so that change was dropped. It multiplied the interval of `pace_repair` by the validators per host over 128. The runs fall into two kinds instead: with and without a lasting storm of dials.

## What stands in the way
| Slots after the return | The host's work, in the runs without that storm |
|---|---|
| 0 to 2 | 240,000 handshakes |
| 3 to 5 | About 280,000 polls of the ledger's head (CE 226), since each returned validator asks a quorum |
| 5 to 9 | 60,000 to 110,000 lookups (CE 205), untraced |
| From 6 on | The builders' backlog of five slots, and the repair of 1.2 million shards |

The scenario allows eight slots. On host E, all packages but at most one were inside their slot again after 16, 13 and 14. The run with a much slower repair was no better than those, so the minimum share stays, also because without it outages add up to a loss of data.

**Test.** The scenario is an expected failure.

**Untraced.** `repair-light` ran once on host C, which then lost about a quarter of its CPU time. It failed every bound but the success of its reads, and one validator exited unexpectedly. Its log was not kept.
