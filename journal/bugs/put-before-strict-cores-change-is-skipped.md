# A gateway confirmed a put that its own `--strict-cores` made every node skip

An independent tester of the gateway's fixes showed it with `gateway/test_put_before_strict_cores_change_is_skipped.py`. The option was never released with it.

**Cause.** The writer checked the value of the present time. Nodes use that of the inclusion, and Nitro's `MaxTimestamp` is an hour ahead of that by default.

**Fix.** The writer also checks each value that starts within 90 minutes, and the manual describes an overlap for a change of the key.

**Test.** `inclusion_gets_the_cores_of_its_time`.

**What remains.** A batch that is included over 90 minutes after its put can still fall under a later value, so the manual asks for the overlap to outlast the earlier batches.
