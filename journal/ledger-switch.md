# The switch to the ledger

## State
The switch is part of release 0.4.0. It was taken out of the tree twice, by 32dd1d0f and 9c35087f, because its gate did not hold.

| Attempt | Seeds | `full-count`, CPU-seconds per slot above 7ca1b54f, of 12 allowed |
|---|---|---|
| dacbaa18 | 12 of 2,000 failed | 14.5 |
| e7770fb3 | [2,000 passed, twice](gate-seeds.md), at earlier commits | [13.4](ledger-cost.md#third-attempt) |
| 0.4.0 | See [the release's checks](release-checks.md). | [-0.2](ledger-cost.md#the-gate-holds) |

The rest of this page describes the first attempt. Its failing seeds and tests, and the findings of its client review, are fixed.

## The first attempt
All four users of the polls were switched, and their polls deleted: `Expired`, listings and followers; completeness, handover and roots; retention; the schedule. The same commits add `follow --final`, `follow_ledger`, `proof`, `network recover`, and the ledger's monitoring. Their README has 13 known issues in place of 41, but several of the removed ones became stated limits.

The gate did not hold, so commit 32dd1d0f removed all of that again. The switch's last commit is dacbaa18. Its decisions are in [completeness](completeness.md), [retention](retention.md), [the schedule](ledger-schedule.md), [listings](ledger-clients.md), [the final order](final-order.md) and [the gate](ledger-gate.md). Those pages describe that commit.

Against the tree without it, the switch adds 9,655 lines of product source and deletes 9,622. The design expected 6,000 fewer lines. The figures include the new features and the unit tests inside source files.

## What fails at dacbaa18
One host with 32 cores ran all of these, one after the other.

```sh
seq 930000 931999 | xargs -P 32 -n 1 target/release/coreguard-simulation
```

12 of the 2,000 seeds fail. None was traced, so each may also be a fault of its check.

| Seeds | Violation |
|---|---|
| 930304 | **Invariant 2:** a report has expired, although four correct validators assure it and three are faulty. |
| 930821 | **Invariant 4:** a report is certified with two correct holders. |
| 930308, 930998, 931752, 931770 | **`follow` skips certified packages.** |
| 930241, 930472, 931073, 931236, 931605, 931633 | A host stores up to two quotas of one group. |

5 of 1,578 Rust tests fail. The tests of `coding`, `refine` and `tickets` did not run, nor did `.ci/run` as a whole.

| Test | What is known |
|---|---|
| `operator::schedule_that_every_validator_has_lost_is_restored_from_the_records_file` | It times out. It failed in one earlier run too, and passed in others. |
| `limits::subscription_from_an_expired_slot_ends_with_an_error` of the RPC crate | The connection ends after three minutes without that error. It passed in earlier runs. |
| `overload::two_slow_members_divide_the_packages`, `bundles::each_guarantor_fetches_a_third_of_the_imports` | Both depended on their seeds before the switch. |
| `tickets::delivery::sender_without_a_quorum_does_not_probe_its_overloaded_recipients` | It requires equal probe counts of two validators whose ledger traffic differs (by reading). |

`full-count` costs 14.5 more CPU-seconds per slot than 7ca1b54f, and 12 are allowed. See [the cost](ledger-cost.md).

`repair.toml` passed its one run at dacbaa18, with 342 of 342 holders and all 60 reads. It is intermittent without the switch.

## Reviews
Three readers who wrote none of the code found these by reading.

| Review | Worst open findings |
|---|---|
| [The node](bugs/review-of-the-switch-node-leads.md) | Its five worst are fixed, apart from a race. Two of them lost data or expired a receipt without any liar. An unconfirmed head still has lasting effects. |
| [The client](bugs/review-of-the-switch-client-leads.md) | None of 14 is fixed. A retired authority key can take over a client, `network recover` can undo a final block, retired validator keys can forge a proof, and the example rollup can fork after block 0 has expired. |
| [The tests](bugs/review-of-the-switch-tests-leads.md) | A rollback to 0.3.0 that keeps `ledger/` can expire a receipt, and has no row. Reads after a repaired split lost their tests. Three quota tests no longer see an excess. |

## Not run
- 5,000 followers. The only run was on a saturated host, and none of its 160 packages got a receipt. A likely cause was fixed afterwards.
- `final_p99_ms` in three regions, `follow` against 7ca1b54f, and a client of a ledger with 1,023 voters, apart from the testbed's own follower.
- `checks/run-all`, and most black-box profiles.

## Wrong guesses
- That the switch could be written beside the gate's fixes and land at once. The code was there after 40 minutes. But nine parallel builds on 32 cores took 5 to 10 minutes each, and the first 400 seeds ran an hour later. Run seeds from the first commit that compiles, and give them their own cores.
- That deleting the polls would pay for the ledger's CPU time.
