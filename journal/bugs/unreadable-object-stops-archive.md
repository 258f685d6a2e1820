# One unreadable object stops all copying

An independent tester of the connectors found it (A3), with a flipped bit on MinIO's disk. Every run failed on that object, also with `--verify`, so later packages expired uncopied.

**Cause.** The writer took every read error for an outage of the whole store.

**Fix.** After a failed read, the writer puts and reads an object `probe` (`archive/checked_store.rs`). If that works after each of two failed reads, the object counts as damaged, so it is replaced or reported like any other damage. The probe includes a put, because a store that denies all reads of existing objects still answers 404 for a missing one.

**Cost.** A store that fails exactly those two reads makes the writer copy an object again, or report a false gap, which the next `--verify` clears. Readers do not write, so they still retry such an object.

**Tests.** `unreadable_object_delays_no_package_and_is_replaced_or_reported`, and `archive/test_unreadable_object_stops_archive.py`.
