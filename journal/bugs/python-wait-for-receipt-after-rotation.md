# Python's `wait_for_receipt` timed out after a rotation

Found by an independent tester of the connectors, with `outcomes/test_python_wait_for_receipt_after_rotation.py`. The package was certified in the last slot of a rotation.

**Cause.** It watched only the current guarantors, who never had the package.

**Fix.** After half a second it also looks the package up and collects a receipt, once per slot.

**Test.** `test_receipt_is_found_if_the_current_guarantors_never_had_the_package`.

**Cost and limits.** A long wait asks the validators once per slot.
