# `submit` exited with 0 for a failed program

**Found by** an independent tester of the builder's tools. With `--export-count`, a program that panicked gave a warning and status 0, so a script with `set -e` continued.

**Cause.** A documented default: the status said only that the package was certified.

**Fix.** The command writes the receipt, prints the report, removes the journal, and then exits with 1.

**Cost.** A script that submits failing programs on purpose must accept status 1. Two system tests did, and now read the printed report. The library's single submissions still return the receipt, whose `is_successful` the caller has at hand.

**Tests.** `programs_and_their_errors_are_certified_and_audited`, and `programs/test_failed_program_exits_with_success.py`.
