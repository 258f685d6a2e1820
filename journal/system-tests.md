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

RESULTS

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
