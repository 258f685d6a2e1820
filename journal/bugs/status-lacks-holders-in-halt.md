# `status` had no `fewest_holders` in a halt that outlasted a package's retention

The dashboard's test "a package does not expire during a halt" showed it once in CI.

**Cause.** A client without a head took the retention from its clock, and sampled no slot before that. It has no head if `sync_retention` times out, or if the ledger halts before its first block. Validators then delete nothing, and refuse the request for a head like those of 0.3.0. The test kills two validators at height 1 to 5, so a slow start can make that height 0. Neither path recurred in 18 runs on real processes, six of them on two shared CPUs. The simulation shows the second one, and which of them CI took is unknown.

**Fix.** If a client has no head and the clock's window gives no sample, it samples the earlier slots. Such a package counts only if every validator that answers holds it, because 0.3.0 deletes by its clock and a denial would be a false alarm.

**Test.** `package_that_a_halt_before_the_first_block_retains_is_sampled` fails without the fix. The dashboard's assertion is an ordinary one again.

**Options that failed.** A longer timeout, the first guess, does nothing for a ledger without a block. Taking `NotSynced` as a head that retains everything would make followers of an upgraded network start at slots that 0.3.0 has deleted.

**Cost.** One more listing, only without a head and without another sample. Without a head, a package that is past the clock's retention and lacks a shard at an answering validator is still not counted.
