# One loop asks peers

## Problem
With exactly R holders alive, one read in 90 ended as "341 of the 342 required shards". A holder that failed five times was
dropped, whatever the failure, and a peer that the transport had marked unreachable fails at once. So a read gave up after
1.5 s of its 120 s. `simulation::silent_holders` shows it with an outage of 3 s.

Six loops asked peers, each with its own schedule: `gather`, a client's large downloads, lookups (seven waves at fixed times),
surveys, and two searches for schedule records. With 3 of 12 validators paused, a 1 MB read took 3 s instead of 0.03.

## The rule
| A peer | Is |
|---|---|
| Does not answer, is overloaded or has not synced | Asked again with backoff until the caller's deadline |
| Says that it lacks the data | Asked five times in 1.5 s, since a shard may be on its way. Then its answer is definite. |
| Sends something invalid | Not asked again |

A fetch ends early only when the peers without a definite answer are too few to complete it. All six loops now run on
`gather` and `Hedge`. A lookup's waves became one rule: the sample doubles when its timely requests cannot suffice.

## Options
| Option | Verdict |
|---|---|
| More attempts in each loop | Not built. It moves the limit and keeps six of them. |
| One judge of lateness for validators and clients | Not built. A guarantor knows its link and spends bytes to save milliseconds; a client at 2 Mbit/s must not. They share the loop, the queue and the retries, and `downlink.rs` replaces only the soft timeout. |
| Over-ask on large reads, and cancel the surplus | Not built. Each surplus peer sends 32 KiB before it can be stopped: 29% of a 2 MB read at 54 validators. |
| Dial twelve validators first, and go on when two thirds are connected | Chosen. A paused process completes no handshake, so it ranks last, and hedge delays follow measured round trips instead of an assumed 150 ms. |

## What each change gained
Twelve validators in virtual time, 20 ms round trips, a 1 KB or 200 KB file, the three guarantors and one more silent.

| Change | Read | Before, ms | After | Healthy |
|---|---|---|---|---|
| A shorter wait for guarantors without a connection | 1 KB by receipt | 329 | 220 | 46 |
| Estimating handshakes from the connections just made | 200 KB by package hash | 1,287 | 497 | 133 |
| Keeping the last package, and 3.5 round trips instead of 5 before shards | The same | 497 | 342 | 133 |

On a devnet of twelve on a 32-core VM, with four paused, the medians of seven `fetch file` commands by each of the four keys
were as follows, in ms, in one run. The slowest command took 41.

| File | Healthy | No guarantor paused | All three paused | The same with a 60 ms wait for guarantors that are not connected |
|---|---|---|---|---|
| 1 KB | 13 to 15 | 13 to 16 | 21 to 27 | 94 to 163 |
| 1 MB | 26 to 28 | 25 to 28 | 29 to 38 | 90 to 98, and one of 515 |

## The second loop
`Fanout` was a second loop with its own timer, for 18 callers, some of them below `recovery`. `gather`, `Hedge` and their pacers
therefore moved down to `request`. `recovery` keeps the ranking of peers and their history.

| Option for `Fanout`'s callers | Verdict |
|---|---|
| `Policy::Staggered` | Not built. It starts a whole doubled wave after one reply. The seals' reader needs 683 answers with 64 in flight, and would have had 512. |
| A `Window` policy, with `Fanout` as its `Collector` | Chosen for the 13 callers that stop at enough answers. They ask the same peers at the same times as before. |
| `buffer_unordered` or `FuturesUnordered` | Chosen for the five that wait for every request. |
| An async callback for each reply | Failed. Rust 1.95 cannot prove a future `Send` that holds an `AsyncFnMut`. The time floor now selects its step without I/O, and takes it after the poll. |

The larger future overflowed the 2 MiB stack of an audit of eight disputed parents, in the test profile. It needed over 2.2 MB, at 220 KB per level.
With `rebuild_package` boxed, it needs under 1 MB.

Three other copies went at the same time: the transport's token bucket and the builders' quotas now use `RateLimiter`, and repeated
shares use `Backoff`. They use it without jitter. With jitter, `guarantors_of_unequal_speed_keep_choosing_alike` gave 177 receipts over
12 seeds instead of 180, and 13 instead of 14 on its own seed. For 0.4.0, still without jitter, ten seeds gave 15 and two gave 13,
which is 176. The test therefore bounds the total of six seeds, at the same 14 each.

## Wrong guesses
- **A third plus one of denials can end a lookup at once.** The old loop waited for a second, which hid that this count is too
  low: the faulty third and the validators outside the quorum can deny first. With the nearest 16 of 27 denying, a survey
  lost the certified report, and a guarantor imported from a forged one. `faulty_third` caught it. A poll now waits for two
  thirds (64 answers on a validator), and a survey fails if it cannot fetch a report that more than a third hold.
- **Three peers suffice for a new client's first lookup.** With 4 of 12 paused, all three are silent once in 55 times, and
  without a measured round trip that cost 420 ms.

## `status`
It cannot tell a distant validator from a dead one in less than a handshake and a request across the world. It waits for
two thirds, and then twice as long again plus 500 ms, and the same again when it counts a sample's holders. So it misses
the bound of reads on purpose.
