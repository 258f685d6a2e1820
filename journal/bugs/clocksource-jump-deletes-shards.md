# A clocksource jump deleted a validator's shards

An independent tester of host faults found it, with `field/clocksource_jump_deletes_shards`. Wall and monotonic clocks jumped two hours together, and the shards were gone within 3 s.

**Cause.** The confirmed time was extrapolated by the monotonic clock without a bound.

**Fix.** A tick counts at most two slots of running time, whatever any clock says: see `bugs/shared-clock-error-deletes-data.md`. Asking peers before each deletion would miss shared errors.

**Test.** `jumps_neither_shorten_retention_nor_increase_disk_use`.

**Cost.** A pause of the process counts as downtime.
