# An expired package stayed readable while its section had later entries

The black-box `expiry` failed once with seed 9301, and its logs were not kept. Three repetitions passed. With further readers just after the bound, one of four failed, with seven successful reads.

**Cause.** A validator served every shard on its disk. In that run, one validator's section had 557 kB of files anchored in slot 26, and 285 kB from slots 29 to 32. The first counted as backfilled, so their expiry relocated the others into the section of slot 80. Five validators kept them until slots 135 to 138, up to 35 slots after the bound. A late or repaired shard shares a later section in the same way.

**Wrong guess.** The check's bound omits the four slots that a section spans, but it had at least seven slots of slack for packages that stayed in their first section.

**Fix.** A client gets no shard that the validator's own rule lets it delete (CE 137 to 140 and 207). That hides nothing which a deletion could not have removed. Validators are still served, because they repair what their peers list. The check is unchanged.

**Tests.** `expired_package_is_refused_although_a_later_one_keeps_its_section` fails without the fix. `expired_report_does_not_hide_the_shards_of_a_later_one_with_its_erasure_root` covers colluding guarantors that repeat a root.

**Cost.** One more index lookup for a deletable shard. The disk is freed no earlier.

**Open.** Downtime delays the refusal, as `expired_package_is_refused_after_downtime_of_all_validators` shows, and a validator that has just started refuses nothing until two thirds confirm its time. After an outage of all validators, none can tell the downtime from a [shared clock jump](shared-clock-error-deletes-data.md), so an earlier refusal would also refuse retained data.

**Since the ledger.** Its head alone decides when retention ends, which closes this: see [retention](../retention.md).
