# A fast clock blocked a Python journal

An independent tester of the connectors found it, with `connectors/python_future_anchor_in_journal`. One call journalled an anchor an hour ahead, and later calls waited for it.

**Cause.** Any future slot counted as signable.

**Fix.** A guarantor counts only if its time is within a signing window of the client's. The call fails at once if two thirds show a larger error.

**Test.** `test_fast_clock_journals_no_future_anchor`.
