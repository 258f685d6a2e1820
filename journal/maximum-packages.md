# Maximum packages after the rebuild of the small packages' path

## Problem
Nobody had measured what the direct path, the calls and the ledger did to packages of 12 MB. A validator was also known to spend 619 ms per slot beside refine, against a limit of 275,
and its one transport task was thought to cap it at 3.6 packages per second and core.

**Rig.** Samples of one group on a shared 32-core Xeon with a tmpfs, at load averages of 80 to 160, under `perf`, optimized without LTO. `net.core.rmem_max` was 4 MB, a quarter of what
the operator guide asks for. **Each cell is one run**, and the runs did not alternate. The same load took 600 to 880 ms of executor time depending on the minute, so only counts compare well.

## Latency and CPU time: unchanged
`target-internet --sample-groups 1 --mtu 1452 --slots 6`. The old run had tickets, whose 18 ms per slot in the idle pool are left out. Times are medians of three packages. The limits
of the stages are those of `phases`, for the slowest placement, so a sample can be below them.

| Milliseconds | `ac1a6597` | `5a72577b` | Limit |
|---|---|---|---|
| From the due time until the second signer has the bundle | 279 | 283 | 426 |
| Until it has refined it | 1,366 | 1,388 | 1,426 |
| Until it has signed | 1,553 | 1,582 | |
| Until the builder has the receipt | 1,990 | 2,026 | 1,917 |
| The slowest package, less refine | 1,009 | 1,027 | 917 |
| CPU time per validator and slot: the executor | 275 | 267 | 50 |
| Coding and hashing the own package | 167 | 166 | 113 (`validator-cpu.md`) |
| Verifying and storing shards | 100 | 89 | 39, and the store |
| Prefaulting and RPC | 23 | 20 | 0 |
| **All beside refine** | 565 | 542 | 275 |

**The limit is missed, and nothing here lowered the sum.** The executor's profile is as flat as in `executor-profile.md`. These are percentages of its samples.

| | Kernel | Copies | Containers | quinn | Tokio | AES | Network crate | `malloc` | The node | Signing | Rest |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ac1a6597` | 17 | 12 | 10 | 10 | 10 | 10 | 10 | 6 | 4 | 2 | 9 |
| `5a72577b` | 18 | 11 | 11 | 10 | 10 | 10 | 9 | 7 | 4 | 2 | 8 |
| `throughput-sample` at `5a72577b` | 21 | 12 | 9 | 7 | 8 | 10 | 10 | 8 | 4 | 3 | 8 |

The kernel, the copies and AES alone are 105 ms here, which includes the emulated link's copies. Only `memmove` has more than 4%. The store's checksums are 3 ms per slot,
and the ledger 0.1% of the executor. Half of the executor's time therefore needs fewer bytes and exchanges, and no local change reaches it.

## Throughput
`throughput-sample --sample-groups 1 --mtu 8900 --slots 12`: six packages per second on every core, with four CPUs and two executor threads. Times are milliseconds per validator and second.

| Code | Within 1 s, of 48 | p99, ms | Bytes lost | Executor runs; waits for a CPU | All threads |
|---|---|---|---|---|---|
| `ac1a6597` | 27% | 3,680 | 1.35% | 878; not recorded | 2,229 |
| `5a72577b` | 85% | 1,417 | 1.74% | 844; 862 | 2,288 |
| The same, with the executor and the short pool five nice levels higher | 92% | 1,297 | 1.61% | 833; 898 | 2,261 |
| `0290e6e9`, with both experiments below | 2% | No receipt | 0.66% | 885; 758 | 1,917 |
| **`0290e6e9` with the fix below** | 100% | 471 | 0.30% | 602; 740 | 1,842 |
| The same, with one validator niced and one without `sched_yield` | 100% | 721 | 0.84% | 665; 783 | 1,963 |
| The fix and both experiments | 100% | 285 | 0.00% | 646; 601 | 1,879 |

**Six per second is reached when the host allows it. The fix does not explain the difference from the first three rows**, which lack the fault too: their executors were a third slower
for the same traffic. A package costs a validator 0.31 CPU-seconds, so four such CPUs allow 13 per second.

### A regression: maximum shards counted as small
"Push all small shards if the cosigner is late" calls a third small if it leaves the link within 50 ms. At 10 Gbit/s, a maximum third of 25 MB does. A cosigner that was 40 ms late then
made a guarantor push all shards, which made the next cosigner later. Slots 0 and 1 had 1,652 and 7,836 streams of CE 204, against 0 and 7 before.

The third's time now assumes at most 1 Gbit/s, since CPU time limits a scatter beyond that. Two runs then had at most 208 such streams in any slot. Slower links are unaffected.

### What caps it
**Wrong guess: that the transport task's CPU time is the cap at six per second.** Both executor threads together use 0.6 to 0.9 CPUs. But they wait for a CPU as long as they run, and in every
failing run that recorded it, the two times added up to 1,640 ms or more of the 2,000 that two threads have. The validators' sockets then overflow (`/proc/net/udp` counted 6,000 to 10,000 drops on each at `5a72577b`),
and bundles slow down from slot to slot, probably because their senders take that loss for a slow path.

The wait does not come from the validator's own coding, and is probably this host's other processes, or the testbed's rotation of the CPUs. In one run, each of the three validators had one variant:

| | Executor's wait per CPU time | Coding helpers' wait per CPU time |
|---|---|---|
| Unchanged | 1.20 | 1.39 |
| Refine and coding at niceness 5 | 1.07 | 2.35 |
| `sched_yield` does nothing, so that a contended lock never gives up its time slice | 0.97 | 0.90 |

**Ten per second collapses**, with `interval_ms = 100` and `--slots 10`. The stand-ins were late too, so these runs measure the host as much as the validator.

| With the fix | Receipts, of 100 | Executor runs; waits | Late pushes of stand-ins |
|---|---|---|---|
| Unchanged | 45 | 935; 824 | 742 |
| The receive queue | 11 | 1,000; 783 | 2,593 |
| The queue and the niceness | 27 | 944; 764 | 58 |

### Not kept
- **A receive queue** ("Experiment: empty the socket into a bounded queue while the driver is behind"). It holds 32 MB or 50 ms. At six per second it removed the loss, and a validator's socket
  dropped 130 to 240 reads instead of 600 to 1,900. But both runs at ten per second delivered fewer packages than the one without it, probably because a longer queue favours shards
  over the window-limited bundles. It needs alternating runs on a quiet host, in both regimes.
- **Niceness 5 for refine and coding on several CPUs** ("Experiment: lower the priority of refine and coding on any number of CPUs"). The executor's gain is within the noise, and coding waits longer.

### Not built
Several engines would not help while the two executor threads are always runnable. On a quiet host, first try ten per second with `worker_threads = 3`, and with the recommended socket buffer.
Split the engine only if its task then fills one CPU.

## Both scenarios before 0.4.0
**Both bounds are missed in every run, and the runs show the host more than the code.** They were on the same shared Xeon, optimized without LTO, beside compilers. *Before* is e7770fb3. *After* is 0eb84e1e, which has
[fewer wake-ups](wake-ups.md) and nothing that is specific to maximum packages. Each table is in the order of its runs.

| `full-size --slots 9` | Data on | Load average at the end | p99 less refine, ms (bound: 570) | Median `data`: bundle, refine's wait for the CPU, shards | Executor, ms per slot |
|---|---|---|---|---|---|
| After | The shared disk | 130 | 1,083 | 227, 145, 430 | 149 |
| Before | A tmpfs | 276 | 2,000 | 233, 216, 163 | 134 |
| After | A tmpfs | 524 | 1,459 | 249, 170, 176 | 160 |

| `throughput-sample --sample-groups 1 --mtu 8900 --slots 12` | Data on | Load average at the end | Receipts, of 72 | Within 1 s, of 48 | Bytes lost | Executor, ms per second |
|---|---|---|---|---|---|---|
| After | The shared disk | 154 | 27 | 0% | 1.6% | 787 |
| After | A tmpfs | 742 | 59 | 0% | 0.9% | 903 |
| Before | A tmpfs | 670 | 72 | 54% | 2.0% | 905 |
| After | A tmpfs | 900 | 51 | 0% | 1.4% | 802 |
| Before | A tmpfs | 754 | 54 | 6% | 1.9% | 807 |

*After* is the worse one in both pairs, and also had the higher load in both, so these runs do not exclude a regression. Two further runs, under `perf`, failed as well: `full-size` with 2,990 ms, and the sample with 2%.

The sample's profile is as flat as before. In percent of the executor: `sendmsg` 9, decryption and encryption 8, `recvmmsg` 5, the six largest copies in user space 9, and signing 3. The transport's task has 61 of the 100,
which is about half a CPU, so several engines were again not built. Each handler signs its assurance alone, and could share a batch with the others of its commit.

## Against 7ca1b54f, on a contended machine
7ca1b54f and 16bc1d71 alternated on one 32-core EPYC machine. Its CPUs waited 193, 70 and 73 s for the hypervisor in the old runs, and 81, 1,080 and 302 s in the new ones, so **these runs show neither a gain nor its absence**. Cells are the p99 of the worst class in ms.

| Scenario | 7ca1b54f | 16bc1d71 |
|---|---|---|
| `full-size --slots 9` | 581, 613, 759 | 774, 3,584, 657 |
| `target-internet --sample-groups 3 --mtu 1452` | 1,203; two runs did not start | 1,075, 2,385, 1,503 |
| `full-size-wan --slots 9 --mtu 1452` | 1,320, 1,182, 1,271 | 1,181, 1,297, 1,384 |
| `fast-links --slots 9` | 155, 134, 120 | 138, 160, 176 |
| `target-double --sample-groups 1 --slot-ms 2000`, inside the slot | 12.5%, 100%; one did not start | 100%, 87.5%, 31% |
