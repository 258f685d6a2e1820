# Push or pull

## Problem
In JAMNP-S a guarantor announces the guarantee (CE 135) and each assurer pulls its shard (CE 137).
coreguard pushes guarantee and shard in one stream, whose reply is the assurance (CE 204). That choice
rested on counting streams and round trips, not on a measurement.

## The experiment
Commit `bfe508a`, "Experiment: pull shards on the main path", against its parent `350e78a`. It is in
the history, not in the tree. Its tests of standard CE 135 peers were not converted.

- The guarantor announces where it would have pushed. Thirds, takeovers and retries are unchanged.
- The assurer pulls from the announcer, commits, and replies on the CE 135 stream. That is two streams;
  JAMNP-S needs a third for the assurance.
- The guarantor serves an announced shard from memory at the priority of a push, without the store
  lookup and the quota of an ordinary read.
- Relays are off, because they push. An assurer does not merge two guarantors' announcements.

```sh
coreguard-testbed run scenarios/full-size.toml --slots 8
coreguard-testbed run scenarios/full-size-wan.toml --slots 8
coreguard-testbed run scenarios/full-count.toml --slots 6 --start-time $(($(date +%s)+40))
```

The host had 32 AMD EPYC cores without AVX-512 and ran nothing else, but its hypervisor was busy during
the first two rounds. Alternately, three runs each, in the order of the runs. Times are in milliseconds.
p99 excludes refine. `assured` is the lead's median time from the guarantee to the quorum.

## One host at full size
Every run passed, with every package inside its slot.

| Scenario | Class | Figure | Push | Pull |
|---|---|---|---|---|
| `full-size` | `data` | p99 | 997, 817, 900 | 911, 843, 869 |
| | | `assured` | 353, 326, 329 | 342, 345, 340 |
| | `imports` | p99 | 1,310, 1,108, 1,126 | 1,213, 1,144, 1,114 |
| | | `assured` | 290, 270, 271 | 290, 301, 291 |
| | | CPU-seconds per slot | 37, 32, 32 | 32, 32, 32 |
| `full-size-wan` | `data` | p99 | 1,274, 1,321, 1,264 | 1,361, 1,293, 1,283 |
| | | `assured` | 377, 360, 378 | 411, 402, 408 |
| | `imports` | p99 | 1,450, 1,415, 1,495 | 1,376, 1,407, 1,414 |
| | | `assured` | 356, 362, 356 | 377, 378, 375 |
| | `light` | p99 | 454, 453, 451 | 551, 552, 548 |
| | | `assured` | 107, 110, 131 | 178, 178, 177 |
| | | CPU-seconds per slot | 22, 22, 22 | 22, 22, 22 |

For maximum packages pull adds 10 to 30 ms to `assured`, and neither design has the better p99
throughout. For small packages over a WAN, pull adds about one round trip: 98 ms, or 22% of the p99.

## One host at full count
Direct push is `350e78a` with `MIN_RELAYED_VALIDATOR_COUNT` raised to 2,000. It ran only twice.

| 2,040 packages | Push through relays | Pull | Direct push | Direct push in `shard-relay.md` |
|---|---|---|---|---|
| Receipts | 2,040 in each | 748, 644, 570 | 1,031, 635 | 198, 457, 417 |
| Inside the slot | 100% | 13, 8, 7% | 12, 10% | 5, 16, 16% |
| p99, worst class | 1,019, 1,855, 586 | Unbounded | Unbounded | Unbounded |
| CPU-seconds per slot, of 192 | 136, 135, 113 | 186, 181, 183 | 177, 179 | 191, 184, 186 |
| Memory per validator, MB | 48, 48, 47 | 55, 54, 54 | 52, 54 | 69, 67, 70 |

Pull and direct push both saturate the host. They keep the safety invariants and fail invariant 6, that
every eligible package gets a receipt. These runs do not rank the two. The last column is of a much
older commit, so its lower receipt counts are no evidence for pull. The second relayed run missed the
scenario's p99 bound of 1,500.

## Choice
Push stays. It is equal for maximum packages, a round trip faster for small ones, and it allows the
relays without which 1,023 validators do not fit one host. CE 135 and 137 remain for standard peers
and for repair.

Not measured: pull through relays, pull under faults, and pull at 1,023 validators on many machines.

## Wrong guesses
- "The second round trip costs every package." With maximum packages the uplink is the limit, and
  `assured` grew by only 20 to 30 ms over the WAN.
