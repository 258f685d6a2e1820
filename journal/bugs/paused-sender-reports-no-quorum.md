# A paused sender reported `NoQuorum` from old counts

An independent tester of the ticket lottery found it, with `tickets/test_paused_sender_reports_no_quorum.py`. After a SIGSTOP across the window's end, it reported `NoQuorum` for tickets in eight of nine pools.

**Cause.** Only a start after the decision time counted as an absence.

**Fix.** The sender wakes at least once per request timeout, and treats a wake-up that is late by as much like a start. If that happens in the window's last tenth or later, and no proxy has answered a later request, an incomplete ticket is `SenderDown`.

**Test.** `sender_that_is_paused_beyond_the_window_was_down`.

**Cost.** One timer per own ticket and request timeout.
