# The testbed's workload and checker

All figures are single runs on one 32-CPU host that other builds and runs shared. They show that the
testbed works, not how fast the network is.

## Recomputing every report in bounded memory

Invariant 3 needs each package's bundle, and a bundle contains the exports of earlier packages. With the
first `compute` program, exports continued the hash of all inputs, so deriving them meant running every
ancestor. Options, of which only the last was built:

| Option | Cost |
|---|---|
| Keep all exports and check in order | 2.2 GB for `full-size`, serial along each chain, and every host replays the whole network. |
| Rebuild bundles from the disks | A host of a split run has too few shards, and the check would trust the decoder. |
| Derive exports from the program's 32-byte output | The output is in the guaranteed report, so each package is checked alone. |

Derived imports are still verified against the guaranteed segments root, and the source's own report is
recomputed by its builder's host, so nothing is taken on trust. Checking took 0.06 s for `smoke`, 7.8 s
for `full-size` (176 s of refine), and 38 s for `rotation` at a load average above 100. It was not
timed at 1,023 validators for this entry.

## No coordinator

Everything but the outcome of a submission follows from the seed, so each host derives the whole plan.

- A read runs on the host of the package's builder. Only that host knows the imports that were chosen, and
  so the expected bytes.
- Eligibility is computed when summaries are merged, because a fault with `on = "signed"` starts at a time
  that only its own host knows.
- Summaries hold signatures and outcomes but no assurances, of which there are 11 million at full count.
  Each host checks its own against its own disks.
- Importers learn of remote packages from a validator's listing. Collecting a certificate for each would
  cost 683 requests per package and host, so a listed package is assumed available one poll later.

## `refine_ms`

The first calibration took the fastest of 40 samples of 2 million rounds. The guess was that the fastest
sample bounds the rate, so refine could only be slower than planned. It was wrong: in an idle `full-size`
run the median refine took 949 ms for `refine_ms = 1000`, which flattered every bound that subtracts it by
50 ms. More samples cannot rule that out on a shared machine. The payload now carries the planned time,
and the testbed's refiner computes on until its thread has used that much CPU.

## Where the format leaves a choice

- Only faults that make a validator down, unreachable or untruthful cost eligibility. If `mute` counted,
  `import-fan-out` would have no eligible package with 341 muted. A full disk and a wrong clock do not
  count either, which is the stricter reading.
- Health is evaluated at each instant against the guarantors of that instant, so a package that crosses
  a rotation needs two healthy guarantors on both sides.
- A read draws its class first. Drawing among packages, `full-count` would read a heavy one once in 113 reads.
- `all_guarantors` resends start when the first upload has ended. Started at the due time, three more
  uploads would share the builder's capped link with the measured one.

## What the first runs showed

- `smoke` failed invariant 2 at first because the recorder did not yet know which package an assurance
  was for. The checker refused the records instead of passing on them.
- A validator is pinned to a CPU, but other processes may use that CPU too. At a load average above
  100, refine of 500 ms took up to 9 s, and `rotation` and `full-size-wan` missed their bounds while all
  invariants held. The stage table shows this at once: compare `refined` with `refine_ms`.
- In that `rotation` run, a lead that stayed in refine for a third of a slot made the builder send the
  package to the next rotation's group, which was as slow. One package was refined by nine guarantors.
  Failover thus adds load when the cause is a shortage of CPU.

## Explaining the tail

The stage table could not tell a slow processor from a busy one, and it followed the lead, although the
guarantee waits for the second signer. Only the last option for each figure was built.

| Figure | Options | Choice |
|---|---|---|
| CPU time of a stage | `perf` needs privileges. The testbed's refiner does not see encoding. | The node reads its thread's CPU clock around both. |
| CPU time of a pool | Timing each job misses the executor and the wake-ups. | Each validator reads its threads' `schedstat` once per slot and around each refine. |
| The second signer | The second-earliest signature may belong to another rotation or a wrong report. | The later signer of the receipt's guarantee |

`full-size`'s load with `--mtu 1452`, in a development build at a load average of 51, is an example. The slowest
`data` package took 5,937 ms, of which refine used 1,060 and waited 3,566. The signer's other pools used 204
meanwhile, so other processes took the rest.

## A link that processes share

A relay process per group would add two context switches per batch, and a file lock would let a paused
validator block its group. Neither was built. A queue is only the time at which it becomes idle, so it fits
one atomic in a mapped file.

`shared-bottleneck.toml` has the six validators and 800 Mbit/s of one 8-core machine. Three runs lost 4.5, 6.0
and 9.3% of their bytes, against 0.3% without the shared link. Three runs of `jitter.toml` declared 28 to 32%
lost, and certified 3 of 80 packages each. QUIC took reordering for loss; `reordering.md` has the cause
and the fix. The conditions are in `docs/performance.md`.
