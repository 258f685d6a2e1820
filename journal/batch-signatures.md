# One signature per assurance, or one per batch

## Problem
In `full-count.toml` a third of the validators' busy time was Ed25519 arithmetic. For each of a slot's
348,000 shards, an assurer verifies two guarantor signatures and signs one assurance. Shards already
share an fsync, so they could share the signature too.

## The experiment
Commit `650f691`, "Experiment: sign one Merkle root per group commit". It is in the history, not in the tree.

- After its fsync, an assurer builds a Merkle tree over the (report hash, shard index) pairs of the group
  commit, at most 64 per tree, and signs the network ID, the root and the leaf count.
- An assurance grows from 66 bytes to 68, plus 32 per level of its path.
- Guarantors, builders and the checker compute the root from the path, then verify the signatures as one
  batch, as before. The checker caches verified roots.
- The Python client and the fuzz corpus were not converted.

The baseline is `43b1346`: `350e78a` plus the program `receipts`, which measures a run's receipts.

```sh
cargo build --release -p coreguard-testbed --bins
target/release/coreguard-testbed run scenarios/full-count.toml --slots 6 \
    --start-time $(($(date +%s)+40)) --keep --directory DIR
target/release/receipts DIR/coreguard-run-*
```

## Results
One host at full count: 32 AMD EPYC cores without AVX-512, running nothing else. Alternately, three runs
each, in the order of the runs. Every run passed its invariants, with all 2,040 packages inside their slot.

| | Per assurance | Per batch |
|---|---|---|
| Validators' CPU-seconds per slot | 127.0, 109.1, 111.3 | 98.8, 106.6, 105.4 |
| Time that the virtual CPUs waited for the hypervisor, s | 22.6, 7.5, 7.1 | 3.4, 16.4, 6.8 |
| p99 minus refine, worst class, slots 3-5, ms | 759, 568, 568 | 541, 631, 586 |
| Median to receipt, `light`, ms | 193, 181, 181 | 180, 197, 191 |
| Sent by validators, GB | 6.74, 6.65, 6.73 | 7.67, 7.61, 7.77 |
| Memory per validator, MB | 48.2, 47.3, 47.7 | 48.9, 49.0, 48.9 |
| Receipt, mean, KB | 45.7 | 118, 119, 119 (at most 170) |
| Verifying a receipt on one core, median, ms | 13.5, 14.0, 13.7 | 15.0, 14.0, 13.4 |
| The same, mean over all 2,040 with one root cache, ms | | 4.1, 3.9, 3.9 |

CPU time follows the hypervisor's load: compare the first two rows. The medians differ by 5%, and so do
the third runs, which waited equally long.

The sizes of the batches that appear in receipts, as ranges over the three runs:

| | Mean | p10 | Median | p90 | p99 | Maximum |
|---|---|---|---|---|---|---|
| Per signature | 8.2-8.3 | 3-4 | 8 | 12-13 | 17-21 | 28-47 |
| Per assurance | 9.9-10.3 | 6 | 9-10 | 14 | 20-35 | 28-47 |

The mean is one relay round: 340 shards per slot in 40 rounds.

## Choice
One signature per assurance stays. Batches remove seven of eight signing operations and save about
6 CPU-seconds per slot: 5% of the validators' time, or 6 ms per validator. They do not shorten the p99.
They make each receipt 2.6 times as large, and builders keep receipts. Validators send 14% more, because
every path travels to a relay, to a guarantor and to both co-guarantors.

`6516859` has since made signing cheaper without a change of format. The experiment was not repeated on it.

## Wrong guesses
- "A third of the time is Ed25519, so signing is a large part." Removing most of it saved 5%. The two
  guarantor signatures per shard are still verified.
- "A cache of verified roots makes verification cheaper." Only for a verifier of many cores' receipts.
  A batch holds one package each of different cores: among 1.39 million assurances per run, no root
  occurred twice on one core. A builder or a guarantor therefore never hits the cache, and still verifies
  683 signatures. The testbed's 340 builders share a process and could share a cache, but that gain
  would not exist in a deployment, so they got none.
