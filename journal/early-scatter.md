# Early scatter, and the order of work on a CPU

## Problem
At the full target a guarantor received, refined, encoded, signed and scattered in turn. Its uplink was idle for 1.4 s, and the
scatter then took 670 ms at the median. In the slowest 2%, a refine of 1 s waited 2.6 s for its CPU.

## Method
Runs on these machines differ by more than most of the policies do. The commit "Experiment: select scatter and CPU policies by
slot" therefore changes the policy in every slot of one run, so that all see the same machines, groups and neighbors. All
runs have the load of `target.toml`, eight validators per 8-core VM, one CPU each, and `--mtu 8900`. Times are milliseconds
without the 1,000 of refine. Regrouping one run's slots arbitrarily moves the median by 25 and the p99 of 300 packages by 140.

- *Late*: whole shards after the guarantee, as before.
- *After refine*: both parts while the segment shards are hashed.
- *During refine*: bundle shards during refine, segment shards during hashing.

## When to send
| Validators, packages per policy | Policy | Median | p90 | p99 | Median: refine waits | Median: signature to receipt | Executor CPU per slot |
|---|---|---|---|---|---|---|---|
| 1,023 on 128 VMs, 1,360 | Late | 1,486 | 1,876 | 2,251 | 108 | 696 | 444 |
| | After refine | 1,417 | 1,807 | 2,263 | 149 | 509 | 455 |
| | During refine | 1,403 | 2,014 | 2,533 | 385 | 204 | 514 |
| 126 on 16 VMs, 252 | Late | 1,186 | 1,577 | 1,902 | 95 | 490 | 281 |
| | After refine | 1,116 | 1,409 | 1,757 | 120 | 481 | 283 |
| | During refine | 1,085 | 1,626 | 2,005 | 271 | 216 | 309 |
| The same, second run | After refine | 1,051 | 1,448 | 1,903 | 98 | 425 | 273 |
| | During refine | 1,040 | 1,556 | 2,110 | 250 | 204 | 299 |
| The same, third run, 312 | After refine | 1,083 | 1,454 | 1,687 | 105 | 449 | 293 |
| | During refine, started twice as late | 1,114 | 1,558 | 1,968 | 302 | 223 | 327 |
| 12 on a shared host, 16 | Late | 827 | | | 30 | 411 | 224 |
| | After refine | 808 | | | 41 | 371 | 242 |
| | During refine, three variants | 655 to 738 | | | 85 to 90 | 192 to 213 | 219 to 251 |

On the VMs, moving a byte costs the executor and the VM's tunnel so much CPU time that the scatter is bound by the CPU, not by the link.
Sending during refine only moves that time into refine. It also lengthens the tail, because early shards meet late uploads.
On loopback, with long shards, it costs 55 ms of refine and saves 200.

**Choice.** Bundle shards leave during refine if a CPU is spare, or if each has at least 512 KiB, which for a maximum package means
up to about 75 validators. Otherwise both parts leave after refine. The length stands in for the cost per byte, which a node cannot
measure: most of it falls on other processes. A validator with one CPU and a real network adapter may gain from a lower threshold.

The early parts and the proof share one stream. The assurer then needs no table of early bytes, and a reset is its message that it has
dropped them. The alternative, a stream per part, would let another guarantor complete a dead one's bytes, but costs three
datagrams more per shard.

## What gained nothing
| Tried | Without | With |
|---|---|---|
| An assurer verifies a shard only after its own refine of an older package, for at most 750 ms (126 validators; median, p99) | 1,085; 2,005 | 1,177; 1,987 |
| The same, also for a package that is up to 300 ms newer | | 1,315; 1,993 |
| The same, only for one that is 300 ms older (1,023 validators) | 1,403; 2,533 | 1,419; 2,605 |
| Pushes that would start after the quorum wait 1.5 s | 1,177; 1,987 | 1,187; 1,976 |
| Each guarantor first pushes 78% of its third, and the rest after the quorum | 1,083; 1,687; 40.6 MB sent | 1,053; 1,739; 44.2 MB |
| A guarantor that finishes after the guarantee first pushes 15% | | 1,070; 1,690; 45.0 MB |
| Both | | 1,071; 1,792; 48.5 MB |
| A reserve of a sixth of the validators instead of a twentieth | 1,051; 1,903 | 1,065; 1,985 |

**Wrong guess: that late guarantors lose their CPU to the verification of other cores' shards.** In the slowest 2% at 1,023 validators,
that took 94 ms of the 1,090 that refine waited. The executor took 224, and processes outside the validator the rest. Holding shards
saves only the first part, and delays every package whose assurers are busy. It is removed.

## Takeovers after early shards
A takeover was timed by how long half of the own third took to answer. With early shards that is a few milliseconds, so guarantors
sent whole shards to validators that a later signer was about to serve: 44.7 to 46.7 MB per validator and slot, against 41.5 without early
shards. A round now lasts at least the transfer time of half a third. In the second run, with a better congestion controller, that and
the other changes to takeovers gave 40.6 MB against 42.1.

A reserve that started as soon as half of the own third had answered duplicated shards whenever the third guarantor was a few
milliseconds late. It now starts after one round.

## One refine per CPU
With one package per validator and slot, the queue changes nothing. It matters for backlogs: three refines of 1 s now end after 1, 2
and 3 s, instead of all after 3. An order by arrival would differ between the three guarantors, so it is by anchor slot and hash.
A running refine is not cancelled when the other two finish, because `Refiner` has no such call, and its exports are worth caching.

## Result
With the changes to imports, coding, ingest and the transport, which have their own pages. `4658bd1` against `d3cab78`, alternately on the
steady host, `--slots 12`; p99 of three runs.

| Scenario | Class | Before | After |
|---|---|---|---|
| `full-size` | `data` | 999, 898, 973 | 618, 602, 644 |
| | `imports` | 1,156, 1,050, 1,111 | 643, 618, 615 |
| `full-size-wan` | `data` | 1,413, 1,424, 1,413 | 1,094, 1,074, 1,082 |
| | `imports` | 2,445, 2,405, 2,504 | 2,182, 2,278, 2,237 |
| | `light` | 606, 610, 609 | 510, 587, 512 |
| `fast-links` | `data` | 225, 216, 238 | 131, 145, 128 |
| | `imports` | 242, 219, 249 | 118, 127, 117 |

Memory per validator rose from 507 to 601 MB in `full-size`. `target.toml` on 128 VMs went from 3,242 (`a849c27`) to 2,180 (`630c0fc`), one run
each and on different machines. `runs-up-to-6912f48.md` has its critical path.

## What remains at the full target
- **The scatter, 522 ms at the median.** Eight validators send 210 MB through one tunnel in about 1.1 s, and write as much to one disk.
- **Uploads, 348 ms at the median and 653 in the tail, against 192.** In nine of ten slow packages that were examined, the slow hop was the builder's own. It has not been traced.
- **Waiting for the CPU, 553 ms in the tail,** of which 339 belong to processes outside the validator.
- **Wrong guess: that the CPU which takes the tunnel's interrupts explains the miss.** Without the groups that have two validators on it, the p99 was 2,100
  instead of 2,263, and without those that have one, 2,120.

With a refine of 1 ms and 24 validators on 12 shared CPUs, the median `data` receipt took 1,040 to 1,093 ms, against 805 to 859 before, although the bundle
arrived no later. A later build took 890 in one run on 10 CPUs. Early shards compete with hashing there; the cause has not been isolated.

## Faults that these changes introduced
- A job that was skipped left its share handlers waiting for a signature. An independent review found it.
- Seed 4150 of 10,000: a direct append rewrote the previous record's last block from memory. With a failing sync, that apparently hid damage from the read
  before an assurance, until a power loss. The block is now read from the disk.
- Seed 102: concurrent lookups repeated unanswered requests until they had used up a client's streams.
