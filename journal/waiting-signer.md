# From the end of refine to the receipt

## Problem
On 256 machines, the receipt followed the second signature by 549 ms at the median and 726 in the slowest 2% (`target-internet.md`).
In those slowest packages the lead had its bundle about 500 ms before the second signer. It sent its third, and then its uplink was idle.

## Method
Samples of one group: `target-internet.toml` with 340 `data` rollups and no tickets, `--sample-groups 1 --mtu 1452`, optimized without LTO.
Each variant ran on four 8-core VMs at once, with seeds 70 to 73, so with four placements. Cells are means over the VMs, in milliseconds.

A sample's guarantors are never late, so the experiments delay each co-guarantor's refine by an exponential time with a mean of 150 ms,
and in *late* packages by 450 ms more. The delays are the same in every run, and are part of "refine waits". These machines' speed changes by
10% between runs, so *net* is the latency less refine's CPU time. **Equal runs differ by 25 ms in it.**

A trace of sent bytes and assurances showed the uplink at its full rate from the first segment shard on. The count of assurances rises by
about 2 per millisecond while three guarantors send, and its last 80 take 100 ms if the farthest region is needed.

## A signer that waits sends the other thirds
Once it has waited for half the transfer time of a third, and at least 200 ms, a signer without a guarantee goes on with the validators for which
it is the backup, up to the quorum and its surplus. It queues 20 ms at a time, only while its uplink is idle, and charges the retry budget.
The guarantee completes those streams like its own. No message is new, and the scatter plan is unchanged.

Every fourth package is late, 12 packages per VM, old and new alternately. The first pair ran on three VMs.

| Slowest quarter | Old | New |
|---|---|---|
| Signature to receipt | 436, 435, 423 | 319, 321, 328 |
| Due time to receipt, refine included | 2,583, 2,727, 2,753 | 2,519, 2,554, 2,608 |
| The slowest package of the run | 2,760, 2,855, 3,079 | 2,697, 2,825, 2,900 |
| MB sent per validator and slot, all packages | 36.7, 36.8, 36.7 | 38.2, 38.7, 38.6 |

**Cost.** The owners still send the same shards, so a late package has about 20% more. With the exponential delays alone, bytes and latency were unchanged (one run).
With every second package late, the stage gained the same, but the slowest half only 29, 118 and 33 ms, probably because the duplicates arrive during other late refines.

Bundle shards of 512 KiB and more travel during refine, which leaves little to gain, so such packages are exempt. That covers `full-size`, `fast-links`,
`rotation` and `slow-links`. Relayed shards are too short to travel early.

## What was built and removed
### Waves, trips and priorities
Six packages per VM and no late ones, one run each. The commits' subjects start with "Experiment".

| Variant | Commit | Net | Signature to receipt | Refine waits | Executor per slot |
|---|---|---|---|---|---|
| Unchanged, two runs | | 1,045, 1,022 | 471, 456 | 141, 112 | 421, 404 |
| Bundle shards during refine | `564c5a6` | 1,031 | 347 | 232 | 437 |
| The same, from 700 ms into refine | | 1,037 | 345 | 245 | 445 |
| *Wave*: the nearest 262 of each third, and the rest 1.3 s after the quorum | | 1,041 | 455 | 144 | 483 |
| Wave and bundle shards from 700 ms | | 992 | 347 | 198 | 472 |
| A wave of 240, farthest first, with commits every 10 ms | | 1,036 | 432 | 149 | 462 |
| Commits every 10 ms; 99 flushes per slot instead of 41 | | 1,025 | 426 | 136 | 401 |
| Wave, with thirds agreed by exchanged round-trip times | `4699319` | 1,001 | 449 | 118 | 441 |
| That and bundle shards from 700 ms | | 1,024 | 337 | 221 | 501 |
| Each guarantor's assurances straight to the builder | `9542cf7` | 1,009 | 439 | 145 | 362 |
| Agreed wave, bundle shards from 700 ms, assurances to the builder, commits every 20 ms | | **976** | 316 | 216 | 451 |
| The second signer's guarantee straight to all assurers | `8e572aa` | 1,034 | 472 | 138 | 421 |
| Commits every 20 ms, and an unsigned guarantor's shards taken over after 150 ms | | 1,022 | 450 | 136 | 407 |
| Refine and coding at niceness 10 | `0f18c61` | 1,019 | 435 | 133 | 386 |
| Huge pages, no trimming and a larger thread cache for the heap | | 1,047 | 456 | 124 | 424 |

In a wave, a guarantor announces the end of its refine, and the others extend theirs to 393 if that message is missing when they sign.

No single change gains more than the noise, and all together gain about 55 ms. They need two new messages between guarantors, one to the builder,
and a second phase of the scatter, which costs the executor about 60 ms per slot. None was kept.

These ran with every fourth package late, beside the table of the waiting signer (`8e572aa`):

| Variant | Result |
|---|---|
| One ACK per 64 packets, so that a shard needs no immediate one | 28,540 datagrams per slot against 28,300, and 394 ms of executor time against 402. The delayed ACK leaves before the guarantee arrives. |
| Receiving into a reused 256 KiB slab, in place of one allocation per batch | 411 ms of executor time against 415 |
| A guarantor whose signature is awaited holds other cores' commits for up to 600 ms | Its refine waited 25 ms less, and the slowest quarter's receipts followed its signature 76 ms later. With every second package late, net was 1,195 against 1,242 to 1,260. |

Holding is judged too kindly by a sample of one group, whose stand-ins hold only when that group does. `early-scatter.md` found no gain with 1,023 real validators.
The guarantee straight to the assurers is an upper bound too, since only stand-ins received it. In late packages it gained 10 ms.

### Bundle shards while the segment shards are encoded
The uplink is idle for about 45 ms after refine. `5209d20` fills that time with the first bundle shards, and hashes the bundle's rows after refine.
There were no delays in these runs, which alternated.

| Net | Old | New |
|---|---|---|
| First form, with a pool job of its own for the segment shards; three or four VMs per pair | 909, 914, 911 | 876, 885, 880 |
| The commit's form, without that job; six pairs on three VMs, whose encoding was slower | 985, 1,002, 908, 834, 897, 886 | 1,023, 1,019, 869, 832, 911, 928 |

The receipt followed the signature 30 to 40 ms sooner in both. In the second row, the signature itself was 40 ms later. Whether the form or the machines
caused the difference was not established. The slowest packages of the full network wait for a signature on a busy CPU, so this was removed.

### The first slot
`9542cf7` and `55b79c4` map a package's working memory with `MADV_POPULATE_WRITE` while its bundle arrives, and map no page twice. On fresh VMs, one run on each, the slowest
package took 2,398, 2,492, 2,637 and 2,655 ms with that, and 2,475, 2,577, 2,613, 2,714 and 2,776 without. That is no confirmed gain, and it needs Linux 5.14, so it was removed.
The 200 ms of an upload cover only part of the 105 MB. Prefaulting at start-up would charge that memory to validators that never need it.

## Not built
- **One push format.** Validators of earlier releases send CE 204, and those of 0.1.0 accept only that. A rolling upgrade therefore needs both handlers.
- **Receiving into the buffer that is hashed and written.** See `executor-profile.md`. All copies in user space are 11% of the executor, the emulated link's included.
- **Replacing `Fanout`.** Its ten callers want no retries, and the seals' reader lies below `recovery`, which has the ask loop.

## Wrong guesses
- **That the executor starves the uplink while shards are hashed.** The trace shows the link rate throughout, and a lower priority for refine changed nothing.
- **That bundle shards are cheap just before refine ends.** A whole third of them costs refine about 100 ms, whenever it is sent.
- **That a smaller surplus saves time.** With 720 shards sent, the quorum needs nearly every distant assurer.

## What remains
After a timely signature: the rest of the quorum's shards on the uplinks, about 130 ms by estimate; a round trip to the assurers, 15 to 180; their verification and
commit, 30; the trip to the lead, up to 90; and verification and the trip to the builder, 30 to 110. After a late one, the transfer is gone and the signature's own trip takes its place.

The executor's profile per validator and slot, under `perf`: kernel 127 ms, quinn 72, the network crate 56, copies 52, `malloc` 47, AES 40, Tokio 27, and 68 for the rest.
Nothing tried here lowered the total.
