# A slow clock expired a new cursor

Found by an independent tester of the clients, with `follow/test_slow_clock_expires_new_cursor.py`. The saved cursor failed even after the clock was corrected.

**Cause.** The poll chose its slots before it followed the network's time, and moved the boundary to an expired slot.

**Fix.** Such a poll is repeated.

**Test.** `new_cursor_of_a_client_with_a_slow_clock_does_not_expire`.

**Cost and limits.** One more poll.
