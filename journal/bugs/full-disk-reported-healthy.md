# Disks with less than a shard free were called healthy

An independent tester of durability found it (A31), with `storage/test_full_disk_reported_healthy.py`. With 3 MB free and shards of 4 MB, no file got a receipt, while `status` and `/ready` showed no fault.

**Cause.** The probe that ends a failure wrote 1 MiB, whatever had failed.

**Fix.** It writes at least the longest record that the disk has refused since the last successful probe.

**Test.** `a_disk_stays_failing_until_it_has_room_for_the_record_that_failed` fails on e94e9b63.

**Cost.** A failing disk gets one write of up to a shard's length per slot. A restart forgets the length until the next refusal.
