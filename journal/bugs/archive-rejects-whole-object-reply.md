# An archive is unreadable on an S3 server that answers a range with 200

An independent tester of deployments found it (D15), with a mock that sends a whole object if the range covers it.

**Cause.** `object_store` refuses status 200 for a range, although RFC 9110 permits it.

**Fix.** The archive's HTTP connector turns such a response into the requested range, at any offset. A plain GET for ranges from 0 would have started the download of a whole package for each lookup of its first ten bytes, on every server.

**Tests.** `range_is_read_from_a_server_that_sends_the_whole_object`, and `archive/test_archive_rejects_whole_object_reply.py`, whose copy uses the mock in `support/stores.py`.
