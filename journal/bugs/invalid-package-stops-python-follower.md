# Two reports of an invalid package ended Python's follower

An independent tester of the clients and connectors found it, with `follow/test_invalid_package_stops_python_follower.py`. `anext` raised `InvalidDataError` at the same slot in every run.

**Cause.** `check_reproduced` refined a package without checking its limits, and the computed report did not decode.

**Fix.** It calls `verify_package` first, and a defect refutes the report. That also covers `find_guarantee`, and bounds the memory of refine.

**Test.** `test_report_of_a_package_that_exceeds_a_limit_is_refuted`.

**Cost.** One more signature check per disputed report.
