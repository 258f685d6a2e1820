# Python's default check accepted a false PVM report

Found by an independent tester who reproduced earlier notes, with `known/python_accepts_false_pvm_report`.

**How it showed.** Two colluding guarantors certified a false output, and `submit_package` returned its receipt after a logged warning.

**Cause.** Python has no PVM, and turned `report_check=True` into `False` for every program but `publish`.

**Fix.** It raises `ValueError` before it sends or journals the package. Running `coreguard audit` in a child process was rejected, because it would help only callers who pass `binary`.

**Test.** `test_package_whose_report_cannot_be_checked_is_not_sent`.

**Cost.** A caller with a PVM program must pass the expected report or `report_check=False`.
