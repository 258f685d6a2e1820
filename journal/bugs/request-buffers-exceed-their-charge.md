# Requests allocated more than they were charged

A review of the flood tests found it by measuring the simulation's heap. It was not reproduced on real processes. With 32 keys that stalled their longest requests, the heap grew by 233 to 248 MiB, where the limit is 128 MiB. Short requests take about 60 MiB in that test, the clients included.

**Cause.** A connection was charged for the bytes that had arrived, but their buffer doubled its capacity, even beyond the announced length.

**Fix.** The buffer grows no further than the announced length, and its capacity is charged. The highest growth is now 190 MiB.

**Test.** `longest_requests_of_every_kind_stall_within_the_buffer_limit`, which failed before the fix.

**Cost.** An incomplete request is charged up to twice what has arrived.
