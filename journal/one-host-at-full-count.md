# Memory and recovery of 1,023 validators on one host

## Problem
On one 32-core host, `full-count.toml` took 80.4 to 80.9 MB against its bound of 80, and 92 to 104 CPU-seconds per slot against 90.
`outage.toml` had 69% of its light packages inside the slot after the restart (`outage-at-full-count.md`). The evidence below is
`heaptrack`, `smaps`, `perf`, `/proc/*/wchan`, the disk's counters, and temporary counters of streams by kind. Each figure is from one run.

## Memory
On four VMs, in MB per validator, before the changes:

| Slot | Code | Main heap | Other threads' heaps | Blocks of 1 MiB or more |
|---|---|---|---|---|
| 3 | 23 | 26.8 | 3.9 | 5.3 |
| 12 | 23 | 28.5 | 6.7 | 6.2 |
| 21 | 23 | 28.8 | 8.2 | 7.1 |

One validator's live heap peaked at 32.5 MB in 24 slots, of which connections had 23. That leaves no room for 2 KB per stored report.
I attribute most of the growth to memory that the allocators keep, and guarantors of `heavy` that keep 100 MB each after a rotation.

| Change | Gain by itself |
|---|---|
| One codegen unit per crate. With 16, each unit had its own copy of every generic future. | Code 32.8 to 23.9 MB, and its resident part 28.9 to 22.1 at six validators |
| A session frees rustls's state when its handshake ends | About 4.5 MB by the heap profile |
| A large record made the next 32 batches direct, whose heads then stayed in memory. It now adds six. | Not measured |
| `Fanout` created all 1,022 futures of a query that needs two, in every slot | Not measured |

## The disk
- **Wrong guess: the journal.** This ext4 has none, and under overload the device still took only 2 ms per write and 0.6 ms per flush.
  Threads waited in `sync_dirty_buffer` (860 samples) and `rq_qos_wait` (778): for an inode table block that several validators' files share, and
  probably for writeback throttling. I infer that a woken waiter holds its turn while it waits for a CPU, so slow commits follow from saturated CPUs.
  An overwrite also changes the modification time, so no kind of write avoids the inode.
- Every validator replaced its floor file at the same instant of each slot, with a creation, a rename, two syncs and a discard. The floor is now appended.

## The restart
Streams per slot on five VMs, in thousands. The restart is in slot 26.

| Slots | Largest kind | Executor, CPU-s |
|---|---|---|
| Healthy | 14 batches, 11 rows, 6 seals, 3 listings | 52 |
| 26 to 28 | 20 to 78 clock checks, beside the handshakes | 138 to 157 |
| 29, 30 | 124 and 164 floors | 116 to 134 |
| 35 to 43 | 23 to 50 seals, and 2 to 8 repairs | 84 to 94 |

- **Seals did matter.** Returning validators ask for slots that are not sealed yet, whose digests were not cached. Each request scanned
  about 13 slots, which was about 30% of the disk threads' time. All slots are now cached.
- Each repaired shard had its own commit and recount. They now share one for a quarter of a slot.
- Handshakes verify with `ed25519-zebra`. ring's verification was about 8% of the executor's samples in the restart.

With the floor, the direct batches and the codegen units alone, `outage.toml` passed on one host with no margin: slot 35 was the first with every package
on time. With all changes, and batch streams for relays and small queries, it was slot 31.

## Batch streams
One run changed the carrier every two slots. The executor's mean in CPU-seconds per slot, from slot 6 on:

| QUIC | Relays (CE 212, 213) | Also CE 208, 209, 214 and 234 |
|---|---|---|
| 39.6 | 38.0 | 36.6 |

Relays use them. The queries do not, because a peer with an old schedule would cancel the query that is meant to bring it the new one.
The experiment was five lines in `Endpoint::open`, and is not in the history.

## Result
One host of 32 cores without AVX-512, with release builds. The runs are in order, and were not alternated with the old code.

| Run | Outcome | CPU-s per slot | MB | Median `light`, ms | Wait for the hypervisor, s |
|---|---|---|---|---|---|
| `full-count`, the machine's first run | Passes | 92.9 | 63.8 | 384 | 174 |
| `outage` | Passes; all on time from slot 33 | 112.1 | 72.6 | | 177 |
| `full-count` | Passes | 87.7 | 63.7 | 379 | 57 |
| `full-count` | Passes | 84.9 | 63.8 | 373 | 15 |

The first run misses 90 CPU-seconds. These runs return free memory every 16 slots instead of 4, which was not measured by itself.

## Not done
- Memory still grows by 0.4 MB per slot at slot 31. No run was long enough to show where it ends.
- Deriving the clock check from the floor's readings would save 140,000 requests per restart of a third, about 35 CPU-seconds.
- Only the 58,000 handshakes between restarted validators are optional, since each needs a quorum's floors.
- A comparison of listings asks a third peer when the first has answered, and cancels that request.
- A light package's median stays at 380 ms. A quorum needs 23 of 33 relays' rounds, which is 290 ms, and each further round per slot costs 0.8 CPU-seconds.
