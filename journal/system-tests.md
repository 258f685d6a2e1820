# One runner for the system tests, and CI in parallel

**Problem.** `checks/bugs/` had 274 scripts in 47 directories and ten harnesses. Its runner selected the scripts that had a report beside them, and so skipped 72 without a word. Seventeen scripts had further variants behind flags, which nothing passed. CI ran none of them, no black-box profile and no upgrade, and took 36 minutes.

## The system tests

| Choice | Alternatives |
|---|---|
| One file per bug, in 22 directories by subject | One file per subject: most scripts have constants of the same names, and the journal cites them by name. |
| A network and a mount namespace for every test | Port ranges, as before. About 30 scripts entered namespaces in five ways, and the runner had to allocate ports. Every test now needs root. |
| A forked process for every test | In one process, the threads of proxies and load generators outlive their test. pytest-forked was tried: with pytest 9.2 it cannot serialize a report, and it counted that crash as an expected failure. The hook that replaces it has 20 lines. |
| `CONTROL=1` for a whole run | A parameter of each test: most scripts derive module constants from it. |
| The README's table marks the expected failures | A marker in each test: a fix would then need two edits, and the table could name a test that does not exist. |

A script did the conversion. It turned each `return has_bug, summary` into an assertion, and rewrote the calls of nine harnesses. Those that used `coreguard devnet` now use the operator's commands. No script was deleted.

Mock validators and probes use the Python package of 7ca1b54f, which `checks/install` takes from Git. Where Python is the subject, a test uses the current package. The black box has its own erasure coder and refiner, and recomputes up to 64 reports in a run. They agreed with the node in their first run.

`checks/bugs/` had 20,370 lines of Python. `checks/system/` and `checks/support/` have 16,048.

### Did the conversion keep their meaning?

All runs had 11 to 13 tests at a time, on 32 CPUs with a load of 40 to several hundred. Each row has a case's last run.

| Run | Result |
|---|---|
| The 292 cases with 7ca1b54f | 272 pass, 18 show a known issue of that release, and 2 are skipped for lack of btrfs and `cargo jam-build`. Ten failed at first: two by the conversion, two as variants with the wrong expectation, and six that passed in their second run without a change. |
| 282 of their controls | 277 pass, and 2 are skipped. `delivered_omits_reachable_validator` fails, as its script's control does. `last_slot_import_never_verified` failed once at a load of 286, and was not repeated. `authority_started_first_ignores_edit` by then used a key that 7ca1b54f lacks. A first run at a load above 700 failed 22, which were repeated. |
| 69 cases with 5c6e8ca, mostly of the nine other harnesses | 57 fail their assertion, 2 show a known issue, 5 fail before it, 4 pass and 1 is skipped. |

Of those four, `disk_formula_omits_guarantees` has the corrected formula, and `failed_a_query_moves_schedule_to_ipv6` was found in a later commit. `small_replies_starve_bundles` passes when its readers lack the CPU time to fill the link, and showed its bug in a second run. `replay_spends_quota` shows its bug only with the Python package of 5c6e8ca, and so does its script. It now requires the packages that it repeats, but has not been seen to fail since.

## CI

Steps run side by side in three stages: compilers and lints, tests, and what needs an idle host. The simulation's tests run under `SCHED_IDLE`, since their time is virtual. nextest runs the Rust tests, because `cargo test` runs one crate at a time, and most of the slow tests only wait.

One run on an idle host with 32 CPUs, from a checkout without `target/`, took 14 min 14 s and 8.2 GB. It still had the Python client without bindings, and one simulation test failed for a new stream kind.

| Step | Start (s) | End (s) |
|---|---|---|
| Workspace, and beside it the lints and the build of 7ca1b54f | 8 | 340 |
| Release build of the testbed | 8 | 463 |
| Simulation | 318 | 401 |
| Other crates; black box and upgrade; Python | 340 | 494; 499; 607 |
| Dashboard | 340 | 692 |
| Two tests of the testbed, and 1,023 processes | 692 | 854 |

The dashboard's tests run one at a time, and are the next thing to shorten.

`disks` is CI's profile, because it has the most kinds of faults and makes no demand on latency. It passed twice, and `upgrade` once, at a load of 50 to 80 on 32 CPUs. `liars-batches` failed once at that load: one of 34 requests after a TLS session ticket got no reply, as [once before](long-checks.md). The cause is still unknown.
