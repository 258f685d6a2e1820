# Repair on saturated machines

## Problem

With `repair-full-count.toml` on 32 machines, af91460f had restored almost no shard 20 slots after 340 of 1,023 validators returned. Those machines are saturated without any repair: 82% busy, and 9% withheld by the hypervisor. In that run (many machines, one run):

| Observation | Cause, by reading |
|---|---|
| The returned validators sent about 9,000 CE 216 per slot for ten slots, and were not done. | Each batch of 256 guarantees waited for 16 turns of 20 queueing delays, in one queue with all other background work. The wait had no bound. |
| There were up to 200,000 CE 231 per slot after the load had ended. The least work is 63,000 in all. | A repairer discarded each package, so every late request and every part of a slot cost R streams again. |
| The threads of `Pool::Background` computed for 1 ms and waited for 53 ms in each second. | Their niceness is 10. The small packages of half a slot take an estimated 1.5 s of CPU time, which is then 80 s. Each reply was verified there before it counted, so holders looked late, and more were asked. |

## Decisions

| Change | Reason | Cost |
|---|---|---|
| `pace_repair` waits at most 250 ms per step, and takes no turns with polls. | A step is about 10 ms of CPU time: 64 guarantees, or 512 KiB of a batch. So a busy validator copies 256 guarantees per second, and repairs 16 Mbit/s. | An overloaded validator spends about 4% of a CPU on each of its three callers. |
| A batch continues on `Pool::Long` after 4 s. | The low priority starves it on shared machines. An idle validator finishes before that. | It then competes with the executor, and with the RPC server's checks. |
| A repairer keeps 128 MiB of rebuilt packages for two minutes after their last use. | A late request costs only its reply. It passes the same fair queue, and is charged for its upload. | That memory |
| The quiet period is extended only if the queued packages exceed the cache. | Otherwise waiting saves nothing. | |
| Shards are verified together, once they complete a package. At most 8 MiB are requested at a time. | The repairer's own queues no longer make holders late. | |
| A holder that fails is asked once more, after all others. | With exactly R holders, one lost reply failed the batch. | An unrecoverable package takes up to 15 s longer to fail. |
| Holders that were unreachable in the package's slot are asked last. | Otherwise a third of the requests find nothing. A repairer that was down itself does not know them. | |
| A recipient requests whole slots, and skips those whose guarantees are being copied. | Each part of a group costs R streams. | Up to half a slot |
| Up to eight batches of guarantees are copied at once, each from its own peer. | One peer's cold disk supplies about 400 per second, and up to 680 packages arrive. | |
| The fetch of the ledger's events retries after 200 ms, and then backs off. | It waited a slot after each peer that lacked the events. That is the likely, but unproven, cause of a failure of `reads_and_repair_ask_the_second_of_three_holders` on an intermediate commit. No test fails without this change. | Five more requests per gap that nobody fills |

The other uses of `pace_background` on this path are the search for a damaged guarantee and the copy from signers. Both follow a failure, and still yield without a bound. The one `widen_every` has a limit of 16.

## Measurements

`print_repair_costs` simulates 105 validators, of which 34 miss 19 slots with 494 packages of 20 KB. The least work is R downloads and one reply per recipient, for each slot. Each row is one run, in virtual time.

| Returns over | Queueing delay | Complete after the last return | Streams, as a multiple of the least | Bytes |
|---|---|---|---|---|
| 0 s | 2 ms | 4.5 s | 1.00 | 0.99 |
| 30 s | 5 ms | 3.6 s | 1.15 | 1.16 |
| 30 s | 30 ms | 5.7 s | 1.15 | 1.15 |

With 36 validators that return over 33 s, the streams are 1.02 times the least, and 5.98 times without the cache. The excess in the table comes from groups whose first repairer is still down when the first recipients ask. CPU time was not measured: the simulation charges a fixed cost per job.

## On 32 machines

One run had the changes above, except the order of gaps and the retry of events. It restored 93% of the shards by slot 42, where af91460f restored 3%, and the reads passed. It still failed: some packages had 683 holders, and the heavy packages inside their slot fell from 84% to 71%. The ledger stalled for 40 s and more in that run, and repair waits for its events.

Slots 23 to 42 had about 590,000 CE 231, which is nine times the least work, or 1,700 batches for about 190 groups. **A wrong guess** was that whole slots leave nothing to merge. A batch had only the packages of one request, and the likely cause is that after late pushes each validator lacks other packages of a slot. The simulation has no such pushes. A batch now takes all pending packages of its slot, except those of senders that are far ahead of their share. **That change is not measured.** Its cost is that a repairer without the guarantees fails the whole merged batch for one false target.

## Options that were not built

| Option | Why it lost |
|---|---|
| Let the repairer rebuild its whole group unasked | One late push would cost 170 packages. |
| Order single slots by a sample of peers | Liars could give each recipient another order, and each would then pay R shards for one. Whole gaps leave them few choices. |
| `TransferWindow` for the replies | Requests wait at repairers for up to a minute, so a window on them would idle the link. A window on the replies lets a few repairers that stall block all others. |

## What remains

- After an hour's outage at full load, a repairer has about 200 packages of 80 MB, and its cache holds one. Validators that return more than about a minute apart then still cause separate downloads.
- One repairer rebuilds up to 170 small packages, so the slowest group takes tens of seconds with a fifteenth of a CPU. Smaller groups would cost more streams.
- A validator that is its own repairer asks further holders after 3 s, also if its downlink is the cause. On a link of 10 Mbit/s, a refill receives 1.6 bytes per restored byte.
- A gap that is adjacent to unsynced slots, or to another gap, is ordered together with them.
