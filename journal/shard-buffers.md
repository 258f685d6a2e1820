# Reusing shard buffers

## Problem
The first run of `scenarios/target.toml` missed its p99 bound of 3 s by 37 ms for one class and 251 ms
for the other. The `encoded` stage took 372 ms at the median, about three times what the same work
takes on a warm core. These virtual machines return free memory to their host, so each package's
80 MB of fresh shard buffers is faulted in twice over.

## Tried
A process-wide pool for buffers of 16 MB and more, bounded at 192 MB (commit `87044ae`).

`scenarios/full-size.toml --slots 8 --mtu 8900` on three 8-core machines, alternately:

| | Without the pool | With it |
|---|---|---|
| Median `encoded`, `data` | 224, 104, 95 ms | 58, 56, 59 ms |
| Median time to receipt, `data` | 2,539, 2,443, 2,466 ms | 2,337, 2,373, 2,518 ms |
| p99 minus refine | 2,517, 2,472, 2,175 ms | 2,327, 2,486, 2,265 ms |
| Peak mean memory | 295, 297, 294 MB | 336, 336, 338 MB |

`scenarios/target.toml` on 128 machines, one run each, on different machines:

| | Without | With |
|---|---|---|
| Median `encoded`, `data` | 372 ms | 244 ms |
| Median `verified`, `data` | 19 ms | 82 ms |
| Median `refined`, `data` | 1,227 ms | 1,285 ms |
| p99 minus refine, slots 3-16, `data` and `imports` | 3,037, 3,251 ms | 3,264, 3,432 ms |

## Choice
Removed (commit `17c5b61`). The stage gained, the receipt did not, and it cost 40 MB and global state.

## Wrong guess
That the faults belonged to the encoder. A validator also adds 27 MB to the page cache and 26 MB to its
package cache in every slot, and those pages must come from somewhere. Freed shard buffers had been
their warm supply, so with the pool the same faults landed in bundle verification and refine. The fix
to try next is to touch less new memory: direct I/O for large shards, and a smaller package cache.
`fresh-memory.md` continues from here.

## Where the target's time goes
Medians at the lead, first run, `imports`: fetch 270 ms, verify 23, refine 242 above its nominal time,
encode 427, second signature 395, quorum 586. That is 1.9 s against a roofline of 1.0 s. In one sampled
slot a machine was 58% busy, and the tunnel that carries its traffic took a third of a core; with
eight validators and three builders on eight cores, all due within the same 500 ms, they compete.

## A scatter's shards while a validator is down
A scatter ends when all validators have assured, or two slots after its quorum. So one dead validator made each guarantor hold three packages' encodings of 77 MB.
It now keeps copies of the unassured shards once the quorum is settled. In a sample of one group of `target-internet` with five validators down, peak memory fell from
680 to 455 MB, and prefaulting and other background work from 46 to 26 ms per slot (one simultaneous pair on a shared host, eight slots). The cost is that a validator
which returns within those two slots and pulls its shard makes the guarantor encode the package again.
