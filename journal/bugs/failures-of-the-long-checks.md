# Failures of the checks that CI does not run (open)

The project's own runs of the system tests and of new seeds showed them, with fcfb50e7 or the commit before its change of `fetch`. None is traced.

| Check | Now | 6e374812 | 0.4.0 | What is known |
|---|---|---|---|---|
| `schedule/test_late_first_start_needs_every_validator.py` | Fails 3 of 3 | Fails | Fails | [Its fix](late-first-start-needs-every-validator.md) no longer suffices. Five validators stay syncing, and the authority signs the same record again. It is an expected failure. |
| `imports/test_last_slot_import_never_verified.py` | Fails | Not run | Passes | The first repeated submission says "the local computation has not finished" after 3 s. It is an expected failure. |
| `handover/test_liar_blocks_release.py` | Fails in its setup | The same | Passes | The replacement never happens. |
| `handover/test_uncertified_guarantee_blocks_release.py` | The same | The same | Not run | |
| `handover/test_unsure_successor_releases_empty_predecessor.py` | Fails | Not run | Passes | |
| Seed 5113 of the simulation | "the schedule does not continue" | Not run | | It draws the new episodes. The other seeds from 5000 on, over 250, were clean. |
| `imports/test_faulty_validators_block_imports.py` | Failed once beside 25 other tests, and passed once | Passes | | It has a bound in real time. |

By reading, the three tests of handovers replace a running validator of six while another is down. The authority now defers that, since it would leave four holders. Either the tests need `--ignore-incomplete-successors`, or that default is too strict.

Only about 320 of the 437 system tests that CI does not run were run.
