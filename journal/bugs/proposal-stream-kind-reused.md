# The request for proposals reused a stream kind of 6912f48

A developer and an independent tester of custody both found it. With a new authority and validators of 6912f48, the tester saw the schedule end. The fix of `authority/test_authority_signs_two_records.py` had caused it.

**Cause.** The request was CE 226, which that release uses for something else. Its validators therefore did not refuse it as `Unsupported`, and did not count towards the quorum.

**Fix.** The request is CE 229. No commit has used 227 or 229 before.

**Test.** None. The mixed network was not run again after the change.

**Cost.** None.
