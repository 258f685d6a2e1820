# Admission by budgets

## Problem
A core admitted two packages per slot whatever their size, so a rollup with 2 s blocks fell behind without end. The number also set the assurers' quota of a
group, and with it the bound on disks. Raising only the number would have let a faulty group store 24 times as much.

## Options
None was measured against another. The figures are computed for 1,023 validators, where R is 342.

| Option | Result |
|---|---|
| Two independent budgets in the rate, the report budget and the assurers' quota | Not built: every reservation and margin would exist twice |
| Count a guarantee's bytes once | Not built: every validator stores all of them, so 144 reports with full outputs are 8.9 MB per disk and slot, against 0.83 MB before |
| Set aside the longest outputs at admission | Not built: that is 16 MB per package, and a third guarantor that never computes would not get it back |
| **One cost, the larger of a package's two shares of a slot. A report counts R times, and outputs are settled before signing.** | With the old values every package costs half a slot, so the tests of the old limits pass unchanged |

- The record's overhead counts as 4 KB. With the measured 6 KB, which includes a short report, only 41 empty packages would fit the default.
- A report is charged by the epoch of its guarantee's slot, and a rotation never spans two epochs. So guarantors and assurers agree across a change.
- After a restart, the signing log gave only a number of reports. At the largest cost each, 56 small ones would have left a restarted group one package per slot
  for the rest of its rotation. The stored guarantees now give their cores and costs.

## Left
- A refusal on the wire is a reason and a time, so the client asks for the use separately (CE 240). Python and JSON-RPC do not have that call.
- The ledger lists at most 64 entries of a core per block at 341 cores, and a comparison of recent guarantees reads at most 32,768. Neither follows the budget.
- Five late packages of the largest size are still refused at a rotation. Only a higher quota at the assurers would admit them.

## Slow readers that delayed imports
Five peers on 1 Mbit/s links read large replies, and an import by a sixth then waited for seconds, in 5 of 10 seeds. `changed-tests.md` blamed `Window::record_round`,
which was half of it. The uplink counted the peers' losses one after another as a shared bottleneck, and cut the whole node to 147 kB/s.

| Change | Failing seeds | Other tests |
|---|---|---|
| The window answers old loss once it knows the delivery rate | 4 of 10 | |
| The uplink forgets the loss of a path that proves slow | 1 of 20 | The congestion tests pass |
| Both | 0 of 24 | Small shards lose 5.7% at a shared bottleneck, against a bound of 2% |
| **The second, and only a path answers old loss, above 128 KiB in a round** | 0 of 20 | All tests of the transport pass |

`slow_validators_do_not_block_the_imports_of_another` now needs all ten seeds instead of one, and its expected failure is deleted. Three slow peers that lose
packets in the same round would still look like a slow uplink. No test shows that.
