# The checks of release 0.4.0

[The promise check](promise-check.md), [the system tests and the fuzzing](switch-checks.md) and [the changed tests](changed-tests.md) have their own pages.

## Seeds
| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| e7770fb3, with other names | 1000000 | 833 | 0 |
| 6ad59b39 | 1002000 | 1,085 | 1 |
| 53d4f54d | 1010000 | 5,473 | 3 |
| The same with the fix below, which is the release's validator | 1020000 | 3,739 | 0 |

| Seed | Violation | Result |
|---|---|---|
| 1002821 | A signature 33 ms too late | [Its signer's clock was 17 hours wrong](gate-seeds.md#a-floor-that-is-adopted-over-slow-links), so no promise applies. |
| 1013596 | Invariant 8: two receipts are never certified. | A known issue, below |
| 1014542 | A validator never repairs one shard. | **Fixed**, below |
| 1014780 | A validator with an unreadable block counts one missing shard that a copy of its disk does not show. | Not traced |

**A repair whose head became unreadable.** A shard was damaged and repaired, and then the block with the repair's head became unreadable. The lookup fell back to the first record, whose damage had been forgotten when the repair superseded it. So the index listed the shard as missing, while repair found it held, for good. A superseded copy of the same shard no longer counts. The seed passes, and `a_superseded_shard_does_not_replace_a_repair_whose_head_is_damaged` fails without the fix.

**A package from before the first block.** Four of nine validators still held it when the ledger began. The other five repaired their shards. But an earlier release may have called such a package expired, so they claim it only once two thirds do, which never happens. [Completeness](completeness.md) chose that rule. The package stays readable, and the README lists it. A network that never ran 0.3.0 would not need the rule, but cannot prove that yet.

**Wrong guess:** that the second was only a long backoff of repair. It also failed with 140 slots in place of 40.

## A real power loss
48 validators of 53d4f54d ran on 24 of the machines, with `cache_mib = 0`, while 16 builders each submitted one file after the other, of up to 1.3 MB. A power loss dropped all unsynced writes, as an unsynced file beside the data showed.

| Step | Result |
|---|---|
| A third lose power under load and restart, and then all do. | All 3,815 files with a receipt are read back byte for byte. No validator logs an error. |
| The same third loses power under load again, and stays down. | Its disks have a valid shard for each of the 64,223 assurances that it has in 5,151 receipts. |

The check of the disks failed to run after the first two losses, because it took the journals of interrupted submissions for receipts. Repair could therefore have restored shards that those two lost. On one host, the check reports every shard of an emptied disk.

## Scenarios on one host
Each ran once, on a Xeon host that seeds, compilers or tests shared, and passed with its bounds.

| Commit | Scenarios |
|---|---|
| 53d4f54d | `cadence`, `cadence-crash`, `cadence-relays`, `cadence-sample --sample-groups 3`, `slow-assurers`, `repair`, `followers` |
| e7770fb3 | `overload`, `dead-groups`, `rotation` |

`slow-assurers` had failed at e7770fb3, at a load average of up to 900 and with a mean of 0.7 s for a sync of the signing log. [The manual](../docs/performance.md#one-host) has `full-count`, and the misses of `full-size` and `fast-links`. `throughput-sample` [missed](maximum-packages.md) on a saturated host. The other scenarios did not run on this release, among them `long-outage`, `outage`, `bad-disks`, `retention` and `tickets`. `checks/run-all` ran only in parts, at different commits.

## Installation
`cargo install --locked --git` of 30bd822b built the binary. In a fresh clone it ran `demo`, and the README's `devnet`, `submit`, `verify` and `fetch file`.

## Two Python tests that failed once
`test_cursor_expires_after_retention` timed out on a busy host. It waited for the clock, and the ledger ends retention. It now also waits for `first_retained_slot`, with the same assertions. Nobody else has read that change.

`test_package_is_anchored_by_the_synced_clock` failed once, and its output was not kept. It then passed 32 times. The host had 579 stale files of killed `faketime` processes, and a reused process ID makes that program fail, so that is the likely cause.
