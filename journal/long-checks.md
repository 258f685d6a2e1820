# The long checks after the fixes to 5c6e8ca

All runs used dev-profile binaries on one host with 32 CPUs, whose load average was mostly 50 to 130.

## Black box

| Commit | Seed | Runs | Result |
|---|---|---|---|
| 44d5cad | 9109 | 38 profiles, and upgrades from e1ce96c, 6912f48 and 5c6e8ca | 39 of 41 pass. `expiry` and `years` fail. |
| 44d5cad | 9109 | `ledger.py`, and `alt_da.py` without a seed | Pass |
| 7f138e5 | 9109 | `expiry`, first update of its check | Fails on a damaged `identity`, and checks only one deleted package |
| 7f138e5 | 9109 | `expiry`, with more reads of deleted packages | Passes, with 86 of those checked |
| 7414cc3 | 9110 | `replacement`, `procedures`, `turnover`, `stalls`, `liars-third` | Pass |
| 7f138e5 | 9109 | `years` with `node --records` | Stopped, because a wiped validator never regained the schedule |
| 7414cc3 | 9109 | `years`, also with a bootstrap peer | One check fails |

**`years`** found `bugs/lost-schedule-cannot-be-restored.md`. Its last original validator now has the bootstrap peer that the changelog requires, and old receipts are verified concurrently. It still fails: all six validators are ready but incomplete 60 s after their first start. They were complete after both later wipes. The suspected cause is that the profile's predecessors never run and are not declared lost, but that was not tested. The [real cause](bugs/retired-keys-delay-completeness.md) was found later.

**`expiry`** had two outdated checks.

- It required a refusal from the first slot after retention, and all 35 such reads succeeded. Expired data is now readable until it is deleted. The check requires a refusal once fewer than R validators may still store it, given the deletion delay and their downtime. That bound is later. New readers cover it, and a run without such a read fails.
- One audit was incomplete. Its parent expired during the call, while three of nine validators were down and a fourth had been rolled back. The check now accepts that answer only if a parent has expired and more than a third are down or damaged.

**A damaged `identity`.** A bit flip hit that file just after a validator's start on an empty disk, before any section had a copy. The next start failed, as 5c6e8ca's code does too. Neither the store nor the check was changed, so this can recur. The later pass is no fix.

**Seed 9301** ran once at 7d3ee95, beside other tests: 38 of the 41 profiles and upgrades passed. Its logs were not kept, so each failure was reproduced.

- `upgrade` from 6912f48 failed one of 303 submissions. One guarantor had restarted after its anchor, and the other two kept refusing with `NoCosigner` for five slots. A [mixed group ended long uploads](bugs/mixed-group-refuses-long-upload.md). One run with that fix passed.
- `expiry` had one successful read from shards among 122 that it requires to be refused. [Later entries kept such a package's section](bugs/expired-package-stays-readable.md). Five runs with that fix passed, four of them with further readers.
- `liars-control` did not produce the false certified result that its check must catch, so that run does not show that the check can fail. Two of three repetitions failed too: the script submitted one package, and the two real validators shared a group and certified its true result. It now submits on every core, for up to five rounds, until mocks have signed a receipt. The same four checks must fail, and did in six of six runs.

## Simulation

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| 44d5cad | 710000 | 727 | 710059, 710240, 710547, 710602, 710670, 710685, 710706 |
| 5540c7d | 711000 | 690 | None |
| 7414cc3 | 712000 | 837 | 712491, 712516 |

In the first seven, a host exceeded a group's quota. d3deebc fixed the quarantine that caused it, and all seven pass at 5540c7d. An attempt to exempt quarantined reports from the check was wrong, and was dropped.

In the last two, after a long history of replacements, a successor returns from a long `Forgeries` fault, and has no record of some certified packages 100 slots later. `bugs/full-disk-loses-inheritance.md` has the cause and the fix.

**`liars-retired`**, with seed 9109 and dev builds on a saturated host, left a successor incomplete after 100 s in 5 of 7 runs. It did so in 3 of 4 without the [latest changes to inheritance](bugs/liars-make-successors-deny-package.md). One successor counted the same three missing shards from slot 126 to slot 346, so load was not the only cause. [A lying predecessor](bugs/lying-predecessor-keeps-successor-incomplete.md) was another.

One later run of four failed "resumed work gets a final answer", although `submit` had answered `ReportMismatch` at its first attempt. The check looked for the false receipt beside `--receipt`, but it is saved beside `--journal`, where the check now looks.

Seeds 720000 to 720899 all passed at dbd0fdd.

## Release 0.3.0

Each ran once on the code of 817f829, unless the row names another commit. The black box, the seeds and the scenarios used release builds.

| Check | Result |
|---|---|
| `checks/run-all 9401`, with upgrades from all three releases | 56 of 56 pass. |
| 5,792 seeds from 740000 on | [742912](bugs/forged-reports-fail-read-by-root.md) and [744569](bugs/outage-shortens-time-offset.md) fail. |
| 600 seeds from 730000 on at a74291b, and 2,000 from 731000 on at b486b5e | All pass. |
| The 124 original reproductions of 5c6e8ca | 117 pass, including the intermittent `undecided_without_liar`. Four are known issues, and the linker's lacked its build tool. `lost_keys_block_closing` and `disk_formula_omits_guarantees` fail in their original form. |
| Their controls, at c3349d9 | All but the linker's pass. |
| `pytest checks/bugs`, before the two seeds were added | 16 expected failures |
| The README's `demo`, `devnet`, `submit`, `verify` and `fetch`, from a fresh clone | Pass |
| The invariants of `backlog`, `bad-disks`, `dead-groups`, `fast-links`, `jitter`, `rotation`, `shared-bottleneck`, `slow-assurers`, `slow-links` and `tickets-starved` | Hold, with four scenarios at a time beside the seeds |
| `overload`, in the same way | Invariant 6 fails: 2 of 300 eligible packages got no receipt, at a load average of about 70. Without those other runs, it passed with all its bounds. |

Of the scenarios with 1,023 validators, only `full-count` and `long-outage` ran after 7d3ee95. The probes that the lottery now sends are not measured at that size.

## After the fixes to followers, upgrades and repaired splits

These ran with release builds of 41d7599. Only Python's follower changed later. The first two rows ran side by side, beside another tester.

| Check | Result |
|---|---|
| `checks/run-all 9501`, with upgrades from all three releases | 55 of 56 pass. In `liars-batches`, one of 44 requests after a TLS message got no reply within 8 s, on a connection that stayed open. The cause is not known. One more run on a less busy host passed, which is no fix. |
| The 124 original reproductions of 5c6e8ca | 115 pass. The seven that failed at 817f829 still do. `first_package_rate_limited` had 2 of 102 refusals, and none in one run on a less busy host. `audit_blames_honest_guarantors` failed in its set-up, by [an open bug](bugs/audit-misses-uncertified-parent.md). The controls were not run. |
| 1,468 seeds from 770000 on | All pass. |
| The 16 scripts of the known issues | 14 showed their bug. `repaired_split_stops_listing` failed in its random set-up, and showed its bug in two more runs. `reports_of_another_core_end_follower` passed, after four runs that showed its bug. So `pytest checks/bugs` can fail now and then. |
| `long-outage.toml` | Its invariants hold, and [its bounds fail](bugs/overload-outlasts-outage.md). |

The cost of these fixes was not measured against 5c6e8ca.
