# Pipelining a rollup's blocks

## Problem
A rollup makes a block every 250 ms to 2 s, and each imports its parent. A receipt takes 400 to 800 ms across regions, so a block must leave before its parent has one. A hand-made pipeline of 250 ms blocks lost 48 of 120 to one killed validator: each guarantor looked the parent up for 0.9 s, and after three refusals the client gave up, for that block and all its descendants.

## How a child names its parent
| Option | Result |
|---|---|
| Always by segments root | Holds for every duplicate of the parent, and a new group finds it in its store. But a builder without the report check learns the root only from the guarantee, after 240 to 340 ms on an idle host. That caps the rate near one block per 250 ms, and leaves no capacity to catch up. |
| Always by package hash | Needs no wait. But a new group polls 128 peers for a hash, and one block in 120 crosses a rotation, which is most of a 1% budget. Each replacement of a package also replaces all its descendants. |
| **By root once it is known, and before that by hash** | Chosen. The first two were rejected by these figures, and not built. |

A receipt counts only if its link names the confirmed parent. A child on the hash of an uncertified duplicate has the right content, but `audit` could not verify its mapping, so it is issued again. The same rule covers a program whose exports depend on the anchor or the core.

## Client
`Pipeline` is a state machine without I/O or time. `PackageTask` is its only use of the transport, so a direct path to all three guarantors replaces only `Submission` below it.

| Question | Chosen | Not built, and why |
|---|---|---|
| Who picks the core | The chain, for all its blocks | `submit_work` per block: each would detect the same dead group by its own timeout, and might pick another fallback, which lacks the parent's exports. |
| A rotation to a dead group | The next groups are probed 1.5 s before it | Finding out by a stall takes 400 ms and a probe's timeout of 750 ms. With 200 of 1,023 down, that would hit a tenth of the rollups at each rotation. |
| A package that cannot be signed | Anchored again at once | Waiting for `Expired`, which takes 8 to 30 slots. Duplicates count once anyway. |
| The journal | One file, one `fdatasync` per package, rewritten every 1,280 blocks | A `Journal` per block also syncs the directory. The data is not stored, since the rollup has it. |
| The report check's imports | The builder's own exports of the parent | Fetching them needs the parent's guarantee, a lookup and a read, for each block. |

Other submissions, and so JSON-RPC, get the part that needs no key: `UnknownRoot` is not decisive while the same client is submitting a possible parent.

## Guarantor
A child runs on the guarantor's own exports of its parent, and is signed only once that parent has a guarantee of the same root. Without own exports, the simulation's tests of a killed lead and of a rotation miss their latency bounds. A root is unknown before refine, so a child by root waits for any unfinished package of its builder. Only packages admitted before its first lookup ended count, and among those that wait themselves only earlier ones, so an invented root is still refused.

## A wrong guess: that a child which waits costs nothing
The first version passed every simulation test, and then collapsed in `cadence.toml` on a host with a load average of 56 to 103 on 32 CPUs. The builders' events and the admission code show why. Late timers made a lead refuse one block as `Overloaded`. It admitted later blocks, which waited for the refused one, counted as in progress, and so kept it refused. Once its anchor was two slots old, it also counted as backlog. One chain stood still for 66 s, and each of its blocks became 10 to 12 packages as the chain moved from core to core.

| Change | Test that fails without it |
|---|---|
| A job that seeks its parents does not count against admission | `waiting_child_does_not_keep_its_older_parent_from_admission` |
| No block is sent behind a refused one, and a replaced package starts no attempt | `chain_beyond_its_budget_advances_at_the_admission_rate` |
| A refused package is anchored again after two slots | `chain_anchors_again_for_a_restarted_pair` |
| Refusals move a chain to each core at most once per rotation | None |

The changes were not measured one by one. On a host with a load average of 94 to 154, the first 70 blocks of that rollup then took at most 4 packages each, with pauses of up to 15 s. A refine of 5 to 30 ms took 264 ms there at the median, so it still fell behind.

## Two tests that could not fail
With the probes before a rotation disabled, both tests of them still passed. The dead group had rotated onto a fallback core, which moved the chain home for another reason, and the other test's latency bound was too loose. They now use another core, and require that no package goes to the dead group.

## Measured
Single runs with `--mtu 1452` on a tmpfs, on one **saturated** host of 32 CPUs. They show that the invariants hold, and say little about latency. `cadence.toml` ran without `final_p99_ms`, which the testbed lacked. Both scenarios failed their latency bounds and passed every invariant.

| Scenario | Load average | Result |
|---|---|---|
| `cadence.toml` | 129 to 306 | 4,752 of 4,992 blocks were confirmed within five slots. In slots 0 to 8, 94% took at most 1 s, the medians were 472 to 607 ms, and each block took one package. From slot 9 on, every stage slowed, leads refused as `Overloaded`, and the chains fell behind until the end. A refine of 40 ms of CPU time took 150 to 310 ms throughout. |
| `cadence-crash.toml`, which has no chain | 158 to 336 | 1,726 of 5,600 packages got a receipt, and almost none was on time even before the fault. |

Neither has run on an idle host, so nothing shows yet that the host alone caused the slowdown. In virtual time, with 12 validators, a round trip of 100 ms, 100 ms of refine and a block every 250 ms, the tests bound each block's latency:

| Case | Bound |
|---|---|
| No fault; a rotation; a rotation to a dead group | 0.7 s; 1 s; 1.2 s |
| A killed lead; a killed group, with a fallback core | 2 s; 4 s |

The last row is failover's timeouts, which still apply to each block that was in flight.

## On a machine that ran nothing else
Three runs each on 32 cores, with `--mtu 1452` and without LTO. No invariant failed, but **both scenarios fail in all three runs**.

`cadence.toml` ran at 81cbc697 without its two `final_p99_ms` keys, which need [the switch](ledger-switch.md). Cells are the share of blocks within the deadline, and the p99 in ms.

| Slots and deadline | Blocks every 500 ms | Blocks every 250 ms |
|---|---|---|
| Before the crashes, 1 s | 1 (505, 513, 509) | 1 (395, 396, 397) |
| After the first crash, 1 s | 1 (536, 535, 535) | **0.982, 0.979, 0.979** (1,431, 1,437, 1,468) |
| While cores lose their pair, 5 s | 1 (524, 530, 526) | 1 (2,172, 2,175, 2,180) |
| After that, 1 s | 1 (568, 521, 522) | 1 (424, 406, 406) |

The one miss is the timeout that finds a killed lead, which takes up to 2 s in virtual time too. A builder that sends to all three guarantors would not wait for it.

`cadence-crash.toml` has no chain, and ran at 6f4cdedc. Cells are the shares within 1 s, of which 0.99 are required.

| Run | Before the crash: busy, light | After it: busy, light | Wait for the hypervisor, s |
|---|---|---|---|
| 1 | 0.993, 1 | 0.792, 0.836 | 135 |
| 2 | 0.668, 0.824 | 0.933, 0.992 | 420 |
| 3 | 0.995, 1 | 0.949, 0.997 | 3 |

Neither scenario was profiled. `cadence-sample.toml` has not run.

## A group that answers, and does not sign
Two variants of `cadence.toml` looked for faults that no scenario had: 36 validators, slots of 2 s, six chains of 500 ms blocks, and each kind of fault on a fifth of the validators in turn. Ten of twelve kinds left at least 99% of the blocks on time. In the other two the group still answered every probe, so the chain never used its fallback cores. Two rollups on 256 machines waited 5 s in the same state after the crash.

| Option | Verdict |
|---|---|
| Leave after a multiple of the usual latency | Not built. One heavy block would then be computed on every fallback core. |
| Prefer groups of three from the start | Not built. With a fifth down, half of the groups would carry all rollups. |
| **Leave when one member has signed, and no guarantee follows in as long again, or 400 ms** | Chosen. The first signature shows that the upload and the refine are not the cause. |

A chain leaves each core at most once per rotation, so an overload of the whole network adds few duplicates. A liar that claims an early signature costs one move. Single submissions do not have this rule, because nothing bounds their duplicates.

| One run each, on a saturated host | On time before; p99, ms | After |
|---|---|---|
| `slow_refine`, ten times | 89.4%; 3,984 | 100%; 804 |
| `wrong_report` | 85.2%; 9,858 | 98.6%; 1,000 |
| In virtual time, with 3 s between the members: the slowest block | 22.6 s | Below 1.6 s |

Those runs had the first version. A review then found that a package of the previous rotation evicted the chain from its core's new group, and that a slow core could not take a chain back from a refusing one. A test with every group slow showed a third fault: 8 blocks became 31 packages. Without the report check, each old package that beat its replacement invalidated all later ones. Only the signed package now continues beside its replacement.

Three more variants had 45 validators, of which nine crash, with blocks of 5 KB every 100 ms, 400 and 900 KB every 500 ms, and 2 MB every second. With slots of 12 s and of 500 ms, every block was on time. With 20 ms of jitter and 0.5% loss, the classes up to 900 KB had 98.5 to 100% on time after the crash. **The blocks of 2 MB had 70%, and up to 6.7 s:** an upload of one half stalled for over a second, and was repeated through a lead. That was left as it is.

## A builder that blames every group for its own stall
On 256 busy machines, ten rollups had over half of the late blocks, and most of those ran on machines that lost 35 to 60% of their CPU time. When such a builder stalled for a second, its probes timed out. The first group to answer afterwards looked healthier, so the chain moved there, and again. Each block became four to seven uploads over the link that was already the limit, and one stall cost up to 20 s of late blocks.

A probe's timeout now moves a chain only if another group has answered every probe promptly, from before that probe's start until after it. A missing second signature needs the same evidence. A real outage is found no later, because the fallback cores are probed every 400 ms and the timeout is 750.

**Wrong guess:** that one prompt answer within the failed probe's time is enough. A probe that starts as the stall ends overtakes the earlier ones, and `builder_whose_own_link_stalls_blames_no_group` then sent 68 packages for 52 blocks.

## One chain through each interface
`python/benchmark_chain.py` sends the same 30 blocks of 700 KB, one every 500 ms, through the Rust library, Python and JSON-RPC. Each imports its parent, and the builder computes every report. These are three runs on a devnet of 24 validators without link delays, in a development build, on one host at a load average of 80 to 105. Cells are ms from the due time to the checked receipt.

| Interface | Median | Maximum |
|---|---|---|
| Rust | 18, 16, 17 | 35, 24, 20 |
| Python | 18, 18, 18 | 29, 25, 25 |
| JSON-RPC | 30, 29, 32 | 58, 36, 39 |

JSON-RPC adds Base64, a hop through a validator, and a fetch of the parent's segment for the check, which a `ChainSubmitter` takes from its own computation. Across regions that hop and that fetch cost round trips, which this rig does not show. It also has no fallback core.

**The first attempt failed:** a package that Python had signed could not go through JSON-RPC, which takes each extrinsic separately, while Python kept only their concatenation. `Package.split_extrinsics` closes that gap.
