# Handover, and knowing that it is complete

## The problem

- `missing_shards` was the length of a bounded in-memory queue. It read 0 with 37,435 of 68,750 shards missing after a restart, and the operator guide retired the old holder on it.
- A copy from the predecessor counted against `repair_requests_per_slot`. At 1,023 validators that is 48 shards per slot, oldest first, while 340 expire.
- Reads asked the first and the last holders of an index, but not those between.
- One listed hash without a guarantee made a pass search for ever after a restart of all nodes, because no peer was synced enough to deny it.

## Decisions

**The index is the cursor.** A guarantee without a shard is a row of the index. The node keeps one count per anchor slot, recounts the slots that change, and counts all at a start. The alternative was a stream of guarantees with their shards from the predecessor, with a saved cursor. It was not built: the predecessor could omit records, backfill would fetch each guarantee a second time, and a lost disk would need another mechanism. The price is that a guarantee is written twice. Guarantees are still backfilled oldest first, so shards are copied newest first among those known so far.

**Completeness is a slot, not a flag.** Under load some recent shard is often in flight. `complete_anchor_end` ignores those, and compares directly with the end of a predecessor's last epoch.

**Unrecoverable needs proof.** A guarantee that was never certified must not keep a successor incomplete. A timeout is no evidence, so a current validator that does not answer counts as a possible holder. A replaced one that is unreachable does not, or every retired machine would block the verdict until expiry.

**Completeness needs more proof than the gauge.** The random scenario (1 of 500 seeds) had a package with exactly R holders, one of them a predecessor in an outage. Its successor called the shard unrecoverable, stopped the handover and passed the slot with `complete_anchor_end`, on which the authority relies. A validator cannot tell such an outage from a stop. So a shard that unreachable former holders could bring to R holders still counts as unrecoverable, but its slot stays incomplete and the handover continues (`Verdict::NeedsFormerHolders`). The cost: a guarantee that was never certified keeps its slot incomplete until it expires if its holders and the indices with a stopped predecessor add up to R. The authority then defers replacements, unless it runs with `--ignore-incomplete-successors`.

**Newest first replaced fewest holders first.** The old order needed a copy attempt and a sample for every queued shard before the first reconstruction, which delayed that by 60 to 105 s.

**A listing counts once it is proven,** and nothing is searched for. Unproven listings count against the proven ones. Otherwise a node whose own copies time out would accept the empty listings of wiped peers.

## Measurements

One host at full size: seven release processes on loopback, `repair_mbit` 100, and two 12 MB packages per 2 s slot, which bring each validator 32 Mbit/s of shards. The time runs from the start of the successor's process until `status` lets the predecessor stop, and the successor's disk is then checked. The shards have no segment part, so they need less hashing than those at 1,023 validators.

```sh
cargo build --release -p coreguard --bin coreguard --example handover
target/release/examples/handover target/release/coreguard --shard-bytes 77000 --packages 3000
target/release/examples/handover target/release/coreguard --shard-bytes 1000 --packages 200000
```

Rates count shards and proofs, as `repair_mbit` does. A proof adds 16% to a 1 KB shard. Three runs on an otherwise idle host with 32 cores:

| Shards | Mbit/s | Without proofs | Median receipt during the handover | After it |
|---|---|---|---|---|
| 77 KB | 98.9-99.3 | 98.7-99.1 | 169-219 ms | 146-199 ms |
| 1 KB | 97.1-97.5 | 83.5-83.8 | 164-177 ms | 146-162 ms |

The following runs shared 32 cores with other work, at load averages of 75 to 320. Nothing was measured over a link with delay, or on one core.

| Shards | Backfill | Mbit/s in each run |
|---|---|---|
| 77 KB | One page at a time | 98, 98, 98, 97, and 27 in a run in which the successor was overloaded and deferred the handover |
| 1 KB | One page at a time | 97, 60, 58, 57, 47 |
| 1 KB | Two chunks at a time | 89, 72, 70, 68, 67, 63 |

Since a page has one confirmation poll, the first shard waits for 4,096 guarantees. On a shared host at load averages
of 40 to 140, with all seven validators on the same few CPUs:

| Shards | CPUs | Mbit/s in each run | 4658bd1, alternately |
|---|---|---|---|
| 77 KB | 6 | 98.7, 98.5, 98.3 | |
| 1 KB | 8 | 89.8, 89.4, 87.5 | 94.8, 94.6, 94.5 |
| 1 KB, with 256 guarantees per commit instead of 1,024 | 6 | 92.2, 77.4, 63.4 | |

## Wrong guesses

- The first 77 KB runs gave 80%. The benchmark measured its baseline before the successor started, so the successor also repaired those packages.
- Small shards were expected to be limited by the bulk stream. They need 11,000 guarantees per second to be verified, confirmed and stored first, and that depends on spare CPU time.
