# A liar and a slow validator ended a Python follower

An independent tester of the last fixes to followers found it, with `follow/test_slow_denial_ends_python_follower.py`. It is Python's form of `bugs/slow-denial-lets-liar-end-follower.md`.

**Cause.** `count_holders` waited only 500 ms once no quorum of holders was possible, and so missed the last denial.

**Fix.** For a cursor's undecided reports, it waits while the remaining validators could complete two thirds of denials. Such a pass can take a silent validator's timeout. Listings and live packages keep the short wait.

**Test.** `test_count_waits_for_a_late_denial`.
