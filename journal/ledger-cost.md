# The ledger's cost at full count

## Problem
The gate allows `full-count` 12 more CPU-seconds per slot than 7ca1b54f, which is 11.7 ms per validator and block. In shadow mode it took 14.6 ([the gate](ledger-gate.md)). The hope was that deleting the polls would pay for the rest.

## With the polls deleted
7ca1b54f and 7da9a027, an early commit of [the switch](ledger-switch.md), ran alternately on a 32-core machine, with the command and the method of the gate's page. That machine waited long for its hypervisor, so even 7ca1b54f missed its bounds once.

| Commit | CPU-s per slot | Pool `short`, ms | p99 heavy, medium, light, ms | Light inside the slot | Peak mean MB | Wait for the hypervisor, s |
|---|---|---|---|---|---|---|
| 7ca1b54f | 115.6 | 42.2 | 4,363, 8,330, 8,142 | 0.760 | 65.3 | 765 |
| 7da9a027 | 130.6 | 56.0 | 4,490, 5,047, 5,231 | 0.9997 | 73.6 | 236 |
| 7ca1b54f | 109.8 | 45.7 | 1,175, 1,260, 1,173 | 1 | 61.3 | 581 |
| 7da9a027 | 123.9 | 55.2 | 1,793, 2,304, 2,277 | 1 | 71.6 | 269 |
| 7ca1b54f | 96.5 | 40.9 | 894, 667, 627 | 1 | 61.0 | 345 |
| 7da9a027 | 124.3 | 56.7 | 2,100, 2,649, 2,641 | 1 | 72.3 | 447 |

The medians differ by 14.5, so the deletion paid for nothing that this machine can show. The tail is two to four times as long.

## Profile
342 validators of the switch had 366 packages per slot and blocks of 6 s, on a host that other work saturated. That more than doubles each unit cost, so only the proportions carry over. `perf record --call-graph dwarf` sampled eight validators for 40 s, and a fifth of the pool's samples have no caller. Figures are milliseconds per validator and slot.

| Work | ms | Part of the ledger |
|---|---|---|
| Verifying guarantees and assurances (Ed25519 batches) | 24.9 | No |
| Signing assurances, on the executor | 7.1 | No |
| Appending to the store | 5.6 | No |
| Three pairing checks | 4.7 | Yes |
| Verifying shards; of which their co-paths, one hash at a time | 3.1; 1.3 | No |
| Hashing three messages to G2, and signing them | 2.0 | Yes |
| Applying the block | 1.3 | Yes |
| The ledger's log; of which checkpoints | 1.1; 0.7 | Yes |
| Comparing the store with the events | 0.9 | Yes |
| The rule Assure, on the executor | 0.5 | Yes |

Three signatures and three checks per block are the design's minimum, and two thirds of the ledger's cost. At 1,023 the pool `background` also grows by about 1 ms, which this profile does not show.

## Tried
| Idea | Result |
|---|---|
| **Wrong guess:** relays deliver a shard to the rows at different times, so statements differ and a block needs several pairing checks. | Every block had one statement group, with a listing delay of 500 ms and of 3,000 ms. A statement is made a whole interval after its list. The longer delay only raised the median time to finality from 8.8 to 13.9 s. |
| One Miller loop for both pairs, through `blst` | Kept. The profile suggests 0.6 ms. Its gain was not measured. |
| The co-paths of a commit share the SIMD lanes | Kept. The profile suggests 1 ms. Its gain was not measured. |

## Not tried
- A voter could check the statements together with the prevotes, which saves about 1 ms. A prevote would then no longer vouch for the statements, so a lock on an invalid block needs a new rule.
- Signatures in G1 make hashing and signing cheaper, but subtracting 340 absent keys in G2 takes back about half of that (computed).
- The ledger could run at a low priority, so that 1,023 simultaneous pairing checks on one host do not delay receipts. Its steps hold a mutex that the executor takes, and a single CPU would starve them during refine.
- Weights of 64 bits would shorten the Ed25519 batches by a seventh. That lowers a security parameter.
- The walk of the events builds Merkle peaks that it does not need (0.6 ms), and a relayed batch is copied while it is decoded (up to 2 ms).

## Second attempt
**The gate still does not hold on a CPU without AVX-512.** The tail is fixed, and the difference fell from about 21 to about 16 CPU-seconds per slot.

Each benchmark had a fresh 32-core AMD EPYC machine without AVX-512, and ran the commits alternately with `--slots 14`. The second took 7ca1b54f's figures from rounded values per slot. 7ad9d105 is aa9d4f3b before a rebase.

| Candidate | CPU-s per slot, 7ca1b54f | Candidate | Worst p99, ms: 7ca1b54f | Candidate | Wait for the hypervisor, s |
|---|---|---|---|---|---|
| 7ad9d105 | 95.9 | 117.5 | 566 | 1,415 | 30, 19 |
| | 87.8 | 109.7 | 583 | 992 | 12, 4 |
| | 94.4 | 109.2 | 661 | 1,222 | 79, 5 |
| 058cbf86 | 91 | 111.7 | 585 | 831 | 18, 12 |
| | 86 | 101.7 | 563 | 919 | 2, 2 |
| | 87 | 178.2 | 606 | No receipt | 5, 7 |

The first five candidate runs passed the scenario, with at most 72 MB. The sixth was the whole scenario, and **it collapsed**: the host was saturated from slot 0, and 1,911 of 10,880 packages got no receipt. The pool `short` took twice its usual time, and CE 226 had twice its streams. Its logs were not kept.

The likely cause is the first block. It makes each voter verify 683 to 1,023 key announcements of 0.4 ms, which is 9 to 13 s of the whole host, and the first two blocks took up to four rounds each in the other runs. Each round verified them again, so under load no round could end. Voters now remember valid announcements. No run at full count has tested that.

### The tail
One run of ac1a6597 at full count on a busy host had its only slow packages in slot 4.7, with 700 ms in the signing log's sync. Validators wrote 3.5 GB in that slot, and about 1.1 in the others: all 1,023 had reached the checkpoint of the ledger's log at the same block. Each now defers its checkpoint by a random number of appends.

**Wrong guess:** that simultaneous pairing checks caused the tail. They add about 0.3 s to it, by the table.

### Changes
Milliseconds per validator and slot. *Profiled* means 342 processes with 336 packages per slot on a busy host with AVX-512.

| Change | Gain by itself |
|---|---|
| [Ed25519 batches in IFMA lanes](package-cost.md) | About 10, profiled. None without AVX-512, and so none in the table above. |
| The walk of events builds no Merkle peaks. | 1.3, profiled with 114 cores |
| A voter maps its statement to G2 once. | 0.3, profiled |
| A relay verifies a round's guarantees in one batch. | 0.9, computed |
| A builder pauses its probes between distant packages, and guarantors stream relayed assurances only near the quorum. | The direct path had added 8, profiled. With both changes the executor is where it was before. They were not timed separately. |

### What is left
In the profile the ledger costs about 12 ms on the pool `short`, of which BLS is 6.5. These would apply to any CPU. All figures are computed.

| Idea | ms | Objection |
|---|---|---|
| Decompressing nonces in AVX2 lanes | 2.6 | `curve25519-dalek` takes no coordinates, so the whole sum needs a second backend, which is no faster than the library's. |
| 12 relay rounds per slot instead of 14 | 2.6 | Up to 70 ms more for each receipt, also in `cadence-relays` |
| No check of the statements before the prevote | 1.8 | It needs a new rule for locks. |
| The walk does not read each core's last event from its file after a flush. | 1 | That read detects forks. |
| A step writes its log in the same job. | 0.5 | It would hold a permit of the signing log during a pairing check. |

## Third attempt
Relays forward eight times per slot in place of 14, and the listing delay is 1 s with blocks of 6 s. 7ca1b54f and 877e617d alternated as above, again on AMD EPYC without AVX-512. All six runs pass the scenario, with every package inside its slot.

| CPU-s per slot, 7ca1b54f | 877e617d | Worst p99, ms: 7ca1b54f | 877e617d | Peak mean MB |
|---|---|---|---|---|
| 91.3 | 102.9 | 568 | 1,316 | 60, 72 |
| 84.1 | 108.2 | 605 | 967 | 60, 72 |
| 90.7 | 104.1 | 588 | 1,166 | 60, 71 |

**The medians differ by 13.4, and the gate allows 12.** The longer rounds were computed to save 7.8. They saved about 3, and cost about 300 ms of the p99, so that lever is used up. The remaining ideas of the last table, without the relays, add up to 5.9 by calculation.

### On a Xeon with AVX-512
These are single runs that did not alternate, so they do not replace the table above. They suggest that the difference is near zero where the IFMA code runs.

| Commit | Run | CPU-s per slot | Worst p99, ms | Peak mean MB |
|---|---|---|---|---|
| 7ca1b54f, without LTO | 14 slots | 78.4 | 532 | 61 |
| 7b138577, without LTO, beside compilers | 14 slots | 71.3 | 867 | 77 |
| e7770fb3 | The whole scenario, which passes | 78.8 | 860 | 79, of 80 allowed |

## Fourth attempt: the compute pools
The difference was near zero with AVX-512 and 13 without, which had been put down to the Ed25519 batches alone. **A part of the ledger also depended on AVX-512.** Each entry updates the state's LtHash four times, with 2 KB of BLAKE3's extended output, and that library vectorizes this only for AVX-512. No profile showed it, because all were taken with AVX-512. It was found by reading the library's dispatch.

| 2 KB for one member, µs on the Xeon | Shortest |
|---|---|
| BLAKE3 with AVX-512, and with AVX2 forced | 0.5, 2.7 |
| ChaCha20 of the crates `chacha20` and `rand_chacha` | 1.8, 3.8 |
| AES-256-CTR of the crate `aes` | 2.8 |
| AES-256-CTR of AWS-LC, which was chosen | 0.75 |

The gains are unit costs on the Xeon with AVX2 forced, times the counts of `full-count`. [The page on packages](package-cost.md#ed25519-without-avx-512) has the unit costs.

| Change | Count per validator and slot | ms, computed |
|---|---|---|
| Ed25519 batches in AVX2 lanes | About 740 signatures | 10 |
| The LtHash from AES | 1,360 updates | 2.6, and -0.3 with AVX-512 |
| Assurances signed in lanes | 340 | 1.9 |
| Small trees share the hash lanes | 340 shards | 0.3 |
| One encoding of a guarantee, and one reading of the clock per commit | 340 | Not timed; at most 1 by the profile |

Nothing is verified twice, except that a relay checks the tenth of the guarantees that it forwards. A guarantor checks only a sample of about 34 assurances.

BLS is unchanged, and with about 8 ms is now the largest item on the pool `short`. A witness from the leader could replace the final exponentiation and save about 1.2 ms, and the field in AVX2 lanes could save more. Both would replace `blst`'s pairing by our own.

## The gate holds
7ca1b54f and acbdc699 alternated as above, on AMD EPYC without AVX-512. That commit has [Ed25519 in AVX2 lanes](package-cost.md) and the cheaper set hash, and none of the executor's later savings.

| CPU-s per slot, 7ca1b54f | acbdc699 | Worst p99, ms: 7ca1b54f | acbdc699 | Wait for the hypervisor, s |
|---|---|---|---|---|
| 87.6 | 82.3 | 528 | 832 | 5, 1 |
| 82.5 | 77.0 | 595 | 884 | 1, 1 |
| 82.2 | 95.0 | 1,090 | 1,513 | 91, 566 |

**The medians differ by -0.2, and the gate allows 12.** The worst pair, on a contended machine, differs by 12.8, and its p99 misses the scenario's 1,500 ms. Every run met the bound of 99.9% inside the slot. Validators use 71 MB in place of 60. A whole run, with its start and its checks, takes 3,085 CPU-seconds in place of 2,503.

**Wrong guess:** the table of the second attempt rejected an AVX2 backend as no faster than the library's. By its microbenchmark it saves more than all the other rows together.
