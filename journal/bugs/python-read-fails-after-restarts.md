# A Python read failed after validators had restarted

Found by an independent tester of the connectors, with `reads/test_python_read_fails_after_restarts.py`. All validators were ready, and 6 of 7 reads raised `UnavailableError`.

**Cause.** A pooled connection to the previous process counted as a failed validator. Only polls tried again.

**Fix.** `query_validator` repeats a request once if its pooled connection was reset or stayed silent. Submissions keep their own failover.

**Test.** `test_first_read_of_shards_after_restarts_succeeds`.

**Cost and limits.** The first request to a validator that has died takes a handshake timeout longer.
