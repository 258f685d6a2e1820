# Sampling the full target on one host

## Problem
`target.toml` needed 128 machines, so it was measured three times. A rehearsal at 111 validators predicted gains that
did not appear, because it had a ninth of the shards and no lottery (`target-tail.md`). A validator's load depends on
the number of its peers and of the cores, but not on whether those peers do any work.

## Design
**Shards.** Encoding the 8,840 packages of `target.toml` would take over 1,100 CPU-seconds at 130 ms each. Reusing a few
encodings would give hundreds of records one erasure root, and every read by that root would load them all. An assurer
checks only its own leaf, so each package instead commits to one random shard for all validators: one digest and one
tree of 1,023 leaves.

**Wrong guess: that equal shards are a codeword,** as the values of a constant polynomial. They are not in JAM's code, and
the first run ended with `BadShard`. The packages that real ones import from are therefore encoded, with one segment repeated
so that each takes about 2 MB instead of 77. Sources are drawn before the run, which limits these to 257 packages in
`target.toml` and 670 in `target-cold.toml`. That run also showed why a refused push must end the run: the validator would
otherwise be measured without its load.

**Timing.** Constants from the 128-machine run were rejected without building them. A node that holds back other cores'
shards while it refines would look faster, because constant stand-ins would never hold back its own. So stand-ins replay
the real groups' arrival times, and answer as slowly as the real assurers do. The cost is that one slow real package delays
a third of its class for a few slots.

**Code.** Stand-ins use the node's endpoint, message types, signatures, ticket `Forwarder` and, for whole segments,
`Recovery`. They restate the message order of CE 204 in `push_shard` and `answer_push`, so a change to that stream
must change both.

**Wrong guess: that a stream kind which stand-ins lack should end the run.** A validator's monitor asks random peers for
their queue (CE 242) at a random time, so a test that had passed dozens of times failed in CI. Each new background request
would have done the same. Stand-ins now answer `Unsupported`, which validators tolerate from older releases, and count it.

**Reply times.** A stand-in copied the reply time of a recent push to a real validator, and awaited that push if it was
still in flight. The result arrives a round trip after the push starts, so the stand-in waited for that round trip too. It
now copies only pushes that started a round trip ago. Copying only finished pushes was rejected, because a stalled real
validator would then not slow the stand-ins. This correction is no gain: apply it to both commits of a comparison.

**Relays.** A stand-in relay forwards on a fixed grid of `relay_interval`, because a real one is always busy at these loads.
It sends real batches to the real members of its row, and answers for the others after their round trip and a copied reply
time. A real relay gets whole rows from stand-in guarantors. Running the node's `Relay` in stand-ins was rejected, since
stand-ins have no connections to each other. The plan keeps the shards of a whole row only where its relay is real: all
nine rows of three groups would take about 3.6 GB in `cadence-sample.toml` (computed).

## The sample beside 128 machines
`runs-up-to-6912f48.md` has the table, from `d275d16`, whose order of transfer, refine, encoding and scatter is that of the
128-machine run. Its stages are medians, and those of the machines are means of the middle fifth. CPU time and flushes
cover slots 5 to 15, in which tickets are forwarded. Each real validator stored 340 shards per slot, and no push was late.

Encoding (+6%), flushes (-18%) and the CPU time of three pools (-3%, -18%, -16%) agree. The other figures differ by 30%
or more. The machines were not run again, so the causes on their side are inferred from their profile.

| Figure | Sample | Machines | Cause |
|---|---|---|---|
| Until the second signer has the bundle | 264 | 418 | The sample is near the link's 230 ms and lost no bytes. Eight validators on a machine share one tunnel, which lost 1 to 3% and raised the round trip to between 50 and 250 ms (`target-tail.md`). |
| From the guarantee to the receipt | 416 | 595 | The same tunnel carries 1.4 to 2.5 Gbit/s, while its eight validators scatter at 4 Gbit/s together. |
| Refine beyond 1,000 | 100 | 276 | Refine's CPU time is 1,034 against 1,129, which is over half of the difference. A later bundle also moves the end of refine into the other cores' shards, and the tunnel takes 420 ms per validator and slot from the same CPUs. |
| Median latency | 1,144 | 1,681 | The three rows above add up to 509 of the 537 ms. |
| Network executor | 290 | 442 | The machines spend 178 ms in the kernel. Loopback passes offloaded batches whole: `--mtu 1452` raised the datagrams sent from 6,150 to 28,800 per slot, and the executor only to 329 ms (one run). |
| Context switches | 6,050 | 23,000 | The sample counts the validator's threads. The machines' count includes their tunnel and kernel threads. |
| p99 | 1,475 | 2,929 | It is the slowest of 39 packages on equal CPUs, against the slowest 1% of 4,420 on unequal machines. |

So a sample suits changes to CPU time, flushes and the order of work. It does not predict the p99, nor the cost of small
datagrams: at `--mtu 1452` its median stayed at 1,131, where that of the machines rose to 3,912.

A real fetch from shards was answered by about 460 stand-ins, mute slots included, which supports asking half of the real validators.

## Do late guarantors lose their CPU to other cores' shards?
**Yes, about 350 ms of it, which is too little to explain the machines' tail alone.** In the unchanged scenario no real
guarantor is late before the crash. So three of the 240 `data` rollups became classes of one rollup each, with
`offset_ms = { uniform = [500, 3000] }`, and ran with `--sample-groups 5 --slots 10 --mtu 8900`. The table covers every
guarantor from slot 3 on. Each figure is the median of three runs' means, in milliseconds.

| Refine starts in the slot at | Refines per run | Shards stored during it | Its wait for the CPU | Executor and assurer CPU time | Background CPU time | Encoding's wait |
|---|---|---|---|---|---|---|
| 0 to 500 | 30 | 0 | 40 | 9 | 32 | 18 |
| 500 to 1,000 | 21 | 54 | 98 | 62 | 34 | 208 |
| 1,000 to 1,500 | 11 | 328 | 396 | 320 | 66 | 27 |
| 1,500 to 2,000 | 10 | 335 | 391 | 325 | 59 | 11 |
| 2,000 to 2,500 | 10 | 97 | 114 | 98 | 18 | 7 |
| 2,500 to 3,000 | 19 | 9 | 68 | 25 | 39 | 13 |

- Each shard takes about 1 ms from refine, and a slot has 340. The longest wait in the three runs was 488 ms.
- A guarantor that starts at 500 to 1,000 ms, as half do in the unchanged scenario, loses the time during encoding instead.
- The machines' slowest 2% spent 1,519 ms beyond the nominal refine, and 600 with spare CPUs. Shards at the sample's cost explain most
  of the second figure and a quarter of the first. The rest needs the tunnel's interrupts or slow machines.
- The background pool takes 30 to 65 ms from a refine in spite of its low priority.

A second refine costs far more than the shards. After the crash in the unchanged scenario, one real group took over two packages
of a dead core. The slowest eligible package then waited 3,160 to 3,321 ms for the CPU, while only 34 to 41 shards arrived.
