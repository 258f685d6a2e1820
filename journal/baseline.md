# The baseline

**Changes to the data path and the transport are compared with `4658bd1`,** which has the old data path, can sample the target and
reports its critical path. Alternate it with the change, at least three times each:

```sh
target/release/coreguard-testbed run scenarios/target.toml --sample-groups 3 --mtu 8900
```

On an idle 32-core host, at `d275d16`, that sample's median was 1,144 ms (1,090 to 1,224) and its p99 1,475 ms (1,434 to 1,567).
`sample.md` compares it with the full network.

Earlier gains, below, were measured against `98e3966`, the first commit on which `scenarios/smoke.toml` passed.
Its figures below are from `full-size.toml`; `smoke.toml` was not timed.

## It does the main job

Checked with that commit's command line, in a debug build, on a 24-validator `devnet`:

1. Submit a 12,000,000-byte file to core 0, and a package that imports 100 of its segments to core 3.
2. Send SIGKILL to 8 validators, including the first package's three guarantors.
3. `fetch --from-shards` returns both files byte-exact. Both bundles and all segments equal the copies
   fetched before step 2.
4. `verify` accepts the receipt, and rejects it with one bit changed at each of three offsets.

## Baseline against `0f5ced1`

```sh
cargo build --release -p coreguard-testbed
target/release/coreguard-testbed run scenarios/full-size.toml
```

The commits ran alternately, three times each, on an otherwise idle 32-core virtual machine (AMD EPYC
without AVX-512, so coding used AVX2). Each figure is the median of the runs, with their range.

| | `98e3966` | `0f5ced1` |
|---|---|---|
| Runs that passed | 2 of 3 | 3 of 3 |
| Packages in their slot | 100% | 100% |
| p99 minus refine, `imports` (bound: 1,500 ms) | 1,277 ms (1,249 to 1,525) | 1,180 ms (1,171 to 1,280) |
| p99 minus refine, `data` | 985 ms (964 to 1,087) | 916 ms (914 to 1,114) |
| Median time to receipt, `imports` | 2,023 ms (2,014 to 2,189) | 2,054 ms (2,039 to 2,073) |
| Median time to receipt, `data` | 1,793 ms (1,788 to 1,843) | 1,764 ms (1,760 to 1,767) |
| Median `refined` stage, `imports` | 1,086 ms (1,083 to 1,090) | 1,083 ms (1,080 to 1,090) |
| Median `refined` stage, `data` | 1,068 ms (1,062 to 1,070) | 1,065 ms (1,060 to 1,067) |
| Median read of a whole package | 226 ms (222 to 227) | 349 ms (339 to 355) |
| p99 of those reads | 474 ms (339 to 505) | 471 ms (468 to 485) |
| CPU seconds per slot, all validators | 33.0 (32.7 to 36.7) | 33.0 (32.9 to 33.4) |
| Peak mean memory per validator | 472 MB (466 to 476) | 449 MB (449 to 454) |
| Sent by validators | 17.8 GB (17.6 to 17.8) | 17.3 GB (17.2 to 17.3) |

The gain on this scenario is small. The p99 medians fell by 7 to 8%, but the ranges overlap, and the
median time to a receipt barely moved. **The median read is 54% slower**, because the
testbed's reader was paced for a link that it did not have; see `target-tail.md`.

The baseline's runner could calibrate refine about 5% short, which would understate its "p99 minus
refine" by up to 50 ms. The `refined` stages are equal here, so these runs do not show that bias.

## The ceiling

```sh
target/release/coreguard-testbed run scenarios/full-size.toml --slots 10 --slot-ms 2200
```

The same machine and method. Each run has 50 `data` and 30 `imports` packages.

| Slot | Load | `98e3966`: in slot, `data` and `imports` | p99 minus refine | `0f5ced1`: in slot | p99 minus refine |
|---|---|---|---|---|---|
| 3,000 ms | 2× | 100%, 100% | 1,273 ms (1,243 to 1,294) | 100%, 100% | 1,135 ms (1,108 to 1,182) |
| 2,200 ms | 2.7× | 100%, 87% (83 to 87) | 1,270 ms (1,247 to 1,373) | 100%, 100% | 1,107 ms (1,090 to 1,145) |
| 1,800 ms | 3.3× | 20% (16 to 20), 10% | 1,877 ms (1,832 to 1,934) | 20% (16 to 20), 10% | 1,910 ms (1,764 to 2,142) |

Both commits sustain twice the target load. At 1,800 ms every package still gets a receipt, but late.

The limit is one package's critical path, and its largest part is the guarantor's single core. Even with
6 s slots the median package takes 1,764 ms (`data`) or 2,054 ms (`imports`). Refine and encoding are about
1,190 ms of that, and most of the rest is spent in stages that transfer data over 500 Mbit/s links.
With 1,800 ms slots a core's consecutive packages overlap, and the transfer
stages grow most. Aggregate CPU time is not exhausted: the validators use 18 of their 24 cores on average.

| Median stage at the lead guarantor, `0f5ced1`, in ms | `data`, 6,000 ms slots | 1,800 ms | `imports`, 6,000 ms | 1,800 ms |
|---|---|---|---|---|
| `received` | 193 | 241 | 0 | 0 |
| `imported` | 1 | 1 | 283 | 333 |
| `refined` | 1,065 | 1,132 | 1,083 | 1,133 |
| `encoded` | 115 | 90 | 117 | 88 |
| `guaranteed` | 38 | 97 | 236 | 250 |
| `assured` | 324 | 521 | 287 | 409 |
| `scattered` | 151 | 268 | 103 | 253 |

## Baseline against `6a680f6`

The same machine type and method. `docs/performance.md` has the medians; these are the runs.

| | `98e3966` | `6a680f6` |
|---|---|---|
| p99 minus refine, `imports` | 1,395, 1,239, 1,300 | 1,090, 1,034, 1,114 |
| p99 minus refine, `data` | 959, 911, 921 | 898, 916, 926 |
| Median `assured` stage, `data` | 342, 333, 323 | 352, 374, 353 |
| Median read | 241, 214, 203 | 192, 224, 193 |
| `imports` in slot at 2,200 ms | 23, 80, 93% | 100% |

`data` gained nothing: its encoding is 20 ms shorter and its scatter 20 ms longer, for a reason that was not isolated.
The slow read was the testbed's (`target-tail.md`).

## The full target at `a849c27`

This commit has most of the fixes to lookups and backfill that `d275d16` lacks. One run of `target.toml --mtu 8900`
on 128 machines, with RPC and monitor: every invariant held. In slots 3 to 16, the p99 less refine was 3,242 ms for
`data` and 3,132 ms for `imports`, and every package was inside its slot. Of all 8,840 packages offered, the crash
included, 96.3% were. The release had 2,996 and 2,879 ms on other machines, so a regression is not excluded.
