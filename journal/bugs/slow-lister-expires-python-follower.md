# A slow lister ended new Python followers

An independent tester of the fixes of followers and disputes found it, with `follow/test_slow_lister_expires_python_follower.py`. They raised `ExpiredCursorError` after 33 s.

**Cause.** Missing guarantees of an expiring slot were tolerated without limit, and each batch of them waited 2 s for its hedge.

**Fix.** A lister is dropped once 256 entries of its page are missing.

**Test.** `test_lister_of_invented_reports_does_not_prolong_a_listing[slow_expiring_page]`.

**Cost and limits.** Each liar still delays a pass by 2 s, so many of them, or very short slots, could exceed a new follower's margin of 8 slots.
