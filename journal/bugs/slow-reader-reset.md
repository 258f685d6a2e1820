# The end of a slow reply was reset

An independent tester of the transport found it, with `transport/test_slow_reader_reset.py`. At 300 kbit/s, `fetch` called a certified file unavailable.

**Cause.** The last 512 KiB of a finished stream had a fixed 30 s.

**Fix.** That timeout restarts whenever the connection takes more data. Long reserved replies to validators are sent in parts, each with its own timeout.

**Test.** `dropped_replies_that_arrive_slowly_are_delivered`.

**Cost and limits.** A slow reader holds its last bytes for longer, but they stay charged and can be evicted. CE 231 still has 15 s for each batch.
