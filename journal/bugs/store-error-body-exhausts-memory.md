# An archive's error body is read without a limit

An independent tester of the connectors found it (A13). One error body of 200 MiB took 1,332 MiB of a gateway's memory, and went to its log and its client.

**Cause.** `object_store` collects the whole body of an error.

**Fix.** An HTTP connector (`crates/archive/src/connector.rs`) keeps the first 1,024 bytes of every unsuccessful response, as one line, for reads and puts of all commands. A body that fails at a limit was no option, because `object_store` then loses the status, and a 404 would become an outage.

**Tests.** `long_error_body_is_truncated_and_keeps_its_status`, and `gateway/test_store_error_body_exhausts_memory.py`.
