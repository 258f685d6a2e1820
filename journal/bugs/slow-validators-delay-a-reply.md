# Five slow validators can still delay the reply to another by 30 s (open)

It was found in the simulation during the repair of expired roots, when an unrelated read at startup made `slow_validators_do_not_block_the_imports_of_another` fail. That test passes only with some schedules. Without that repair, seeds 1, 7 and 9 got the reply within 62 ms. Seeds 2 to 6 and 8 waited 30 s, and seed 10 got a reset. `slow_validators_do_not_block_imports_with_other_seeds` is the expected failure. It was not tried on real processes.

**Evidence.** The reply gets its memory at once, so the eviction of `bugs/faulty-validators-block-imports.md` works. Without the five requests, seeds 1 to 3 take under 50 ms. Starting the reader's endpoint 2 s earlier does not remove the delay.

**Cause.** Retransmissions are charged to the window and the pacer of `Uplink`, but wait for neither. A trace of the server with seed 2 shows these steps:

1. In about 1 s, four connections hand quinn 3.2 to 4.3 MB each, although their links carry 125 kB/s. The window of a `Path` shrinks too slowly: one still has a rate of 42 MB/s after that second.
2. `is_path_slow` follows that rate, so their loss counts. With three lossy connections, `Uplink` assumes a shared bottleneck. The pacer falls from 62.5 MB/s to 162 kB/s, and the window's rate to 242 kB/s.
3. quinn retransmits the lost data, limited only by each `Path`. That keeps `charged_rate` near 550 kB/s, while the window's rate stays at 266 kB/s. The scheduler feeds no stream for 30 s, not even those of the slow peers.
4. The reply starts 0.9 s after the retransmissions end, and takes under 0.5 s.

The first guess was that the five replies precede the sixth in the scheduler, and that ranking slow paths last would help. It cannot, because the scheduler does not run.

**Attempts.** None was kept. The table has the reply's virtual time in seconds, and the test allows 1. Seeds 1, 7 and 9 took at most 62 ms with every change.

| Change | Seed 2 | 3 | 4 | 5 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|---|
| None | 30.4 | 30.4 | 30.2 | 30.1 | 30.4 | 30.3 | reset |
| A slow path is not charged to `Uplink` while its `backlog_bytes` is 0, which exempts retransmissions | 0.8 | 1.6 | 1.6 | 53.3 | 1.7 | reset | 1.4 |
| A slow path is never charged | 0.8 | 1.6 | 1.6 | 53.4 | 1.7 | reset | 1.4 |
| A path is also slow if its peak delivery rate is below 20% of the link rate (1% gave the same) | 30.4 | 0.05 | 0.05 | 30.2 | 30.4 | 30.3 | reset |

Each change passed the 21 tests of `congestion`, `slow_peers` and `scheduling` in the network crate. The resets and the 53 s were not traced.

**Not tried.** Retransmissions could wait in the scheduler and take turns with other connections, or a `Path` could stop taking new data while much of its data is lost. Both change loss recovery for every transfer, and need the measurements of `measured-paths.md` again.
