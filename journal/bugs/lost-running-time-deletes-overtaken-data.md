# A lost running time deleted the data that a clock jump had overtaken

An independent tester of the store suspected it, and the simulation confirmed it. It has no script.

**Cause.** Without a readable `state/running-time`, counting started from the saved floor, which contains the jump. An empty disk started from the confirmed time, which does too.

**Fix.** Such a validator deletes nothing until more than a third of its peers name a time (CE 228), or until it has run for a retention period. Every honest time is now a safe bound, so one honest answer suffices, and a third cannot withhold it. A peer of an earlier release counts with the confirmed time, by which it deletes.

A directory with entries and without the file may come from an earlier release. It starts from the floor only if at most a third have a time, and two thirds have no much earlier one, as after an upgrade of all validators at once. Deleting the file on nearly all validators looks the same.

**Tests.** `lost_running_time_after_a_shared_clock_jump_deletes_nothing_early`, and `upgrade_of_all_validators_at_once_does_not_delay_deletion` for the exception.

**Cost.** If two thirds or more have a damaged file at once, deletion pauses for one retention period.
