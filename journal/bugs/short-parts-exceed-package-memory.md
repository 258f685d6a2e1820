# A client without a key made a guarantor allocate gigabytes with one-byte parts

An independent tester of the data path found it with `admission/test_short_parts_exceed_package_memory.py`. It replayed certified packages as split uploads (CE 252) with parts of one byte. 146 MiB of traffic took 1,057 MiB.

**Cause.** `receive_own_parts` put each part into two queues, and bounded only the sum of the payloads. Each part also took two entries, and kept the buffer of its packet allocated.

**Fix.** A part counts as at least 1 KiB against that bound, which has 1 KiB of room for each extrinsic. A builder sends at most one short part per extrinsic, so it always fits. A part that is shorter than 64 KiB is copied before it is queued. The parts of CE 245 that wait for their reader go through the same function, `detach_part`. CE 244 queues no parts.

A minimum length was rejected, because a package may have many short extrinsics, and clients of e94e9b63 send each as its own part.

**Cost.** One more copy of each extrinsic's last part.

**Test.** `split_upload_of_tiny_or_empty_parts_is_refused` fails without the fix.
