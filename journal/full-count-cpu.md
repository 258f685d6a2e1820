# CPU time and latency at full count

## Problem
The targets for `full-count.toml` are a third less CPU time than e1ce96c, and 90 ms for a light package. Both are missed.

All runs are `--slots 7` on 8 machines of 8 cores, without LTO. These five alternated on the same machines. The CPU
time is the whole run's mean, which in the last row includes MTU probes that have since been removed.

| Commit | CPU-s per slot | Median `light`, ms |
|---|---|---|
| e1ce96c, whose testbed runs no RPC server or monitor | 109, 115 | 167, 171 |
| 4658bd1 | 145 | 192 |
| "Charge retries by the queueing delay, and do not pace the pass before signing" | 130, 125; in slots 4 to 6, 124 and 116 | 152, 147 |

## Profile
`perf` on one machine, scaled to the network: 120 CPU-seconds per slot. No symbol has more than 4%.

| Part | CPU-s |
|---|---|
| Kernel: sockets and wake-ups 21, writes and fsync 15 | 36 |
| Ed25519: verification 16, signing 4 | 20 |
| libc: allocation and copies | 16 |
| QUIC, the engine and AES | 11 |
| Tokio | 7 |
| Refine | 4 |
| Everything else | 26 |

## Options
One run each, on the same machines as its control. Runs of one binary differ by up to 8 CPU-seconds.

| Change | CPU-s per slot | Median, ms | Kept |
|---|---|---|---|
| The monitor queues events, and wakes every 1.5 s | RPC thread 10 to 3 | | Yes |
| It pings only while no package arrives; the scatter no longer polls (other machines) | Executor 77 to 63 | | Yes |
| Assurances are forwarded at once, and a relay waits 9 ms for a slow member, not 75 | 116 to 116 | 158 to 145 | Yes, for whole rows |
| Assurances are forwarded every 80 ms, not 20 | 116 to 116 | 158 to 174 | No |
| mimalloc for blocks of up to 8 KiB | 118 to 120 | 166 to 177 | No |
| All relays start their rounds together | 118 to 118 | 166 to 187 | No |
| 80 rounds per slot, not 40 | 118 to 148 | 166 to 129 | No |

The losing rows changed one constant or line each, and are not committed.

## Roofline
A quorum needs 683 assurers to wake after the package reaches their relays. At W wake-ups per second, spread evenly,
that takes 683 / W: 100 ms at 40 rounds per slot. Everything else takes about 50 ms, so 90 ms needs 100 rounds. A wake-up
costs 0.78 ms, which makes that 48 CPU-seconds more, while the other target asks for 45 fewer. Even without any
rounds, 88 would be left, of which signatures and refine are 24. The two targets need a cheaper wake-up, not another schedule.

## Wrong guesses
- Simultaneous rounds should cut the median wait from 100 ms to 75. With 16 validators per CPU they queue behind
  each other instead. They may still win on separate machines.
- Jumbo datagrams cut the count from 700,000 per slot to 180,000, and the CPU time by no more than machines differ.

Not tried: rounds that shorten while a validator has a CPU to itself, where 100 of them would cost an assurer 1.3% of it.
