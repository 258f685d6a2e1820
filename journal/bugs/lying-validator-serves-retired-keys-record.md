# A validator kept a record that its peers contradict

A developer found it while fixing `schedule/test_restored_validator_follows_retired_key.py`. A lying validator with a retired authority key gave a false record to a validator that had missed the rotation, which never followed the true schedule again. Validators that 5c6e8ca's authority had split (`bugs/authority-signs-two-records.md`) stayed split in the same way. `schedule/test_split_schedule_never_repaired.py` shows such a split on real processes.

**Cause.** A validator took validly signed records from any one peer, and never compared the records that it held.

**Fix.** A validator compares each record with its peers over CE 233, four per slot, until two thirds including itself have shown it. `state/confirmed-schedule-end` then makes it final. If two thirds show one different, validly signed record instead, it replaces its log from there on, discards its stored proposal and exits, and its service manager restarts it. The peers need no upgrade.

**Choices.**

| Option | Why not |
|---|---|
| Check at the time of the fetch | A new validator that reaches only its bootstrap peer must take that peer's records. A liar that is up alone looks the same. |
| Yield to more than a third | The liars and one misled validator would move everyone. A published record has a quorum, and so more than a third of honest holders, which leaves fewer than two thirds. |
| Compare only the last record | Records are not chained by hash, so both sides of a split can accept the same later ones. |
| Shrink the schedule in the running process | Lotteries, assignments and the RPC server's client all cache epochs. |
| Ask only the current validators | False records can replace them all. So a member of the last common record also asks that record's validators, while its packages are retained. |
| Let the validators of any old record vote | Keys that leak after their replacement could then move the whole network. Hence the limits to members, to retention and to unconfirmed records. |

**Test.** The simulation's `schedule_conflicts` tests. One checks that the repaired validator fetches the packages that it could not verify before.

**Cost.** Each record costs every validator one request to two thirds of its peers, over 171 slots at 1,023 validators. After the upgrade, that is paid once for every 128 old records. A repair costs one restart. What the validator has signed by the false record stays signed, so it counts as faulty for those epochs.

**What remains.**

- If neither side of a split has two thirds, both log "a peer has a different schedule record", and the operator chooses. No count can, since the liars may be on either side.
- If the false records replace more than a third of the validators, a validator that is not in the last true record, or returns after that record's retention, stays misled. It sees two signed schedules, each confirmed by its own current validators. An honest validator sees exactly that when retired keys present a false schedule, so any rule that moves the first also moves the second. `false_roster_is_dropped_after_the_last_true_record_has_expired` is expected to fail.

**A second look at both, without code.**

- Validators 0 to 2 show record A, and 3 to 5 show B. Either A was published to 0 to 4 and two of them lie, or B to 1 to 5 and two of them lie. Validators 0 and 5 see the same in both cases, so any tie-break among validators drops a published record in one. Only the authority's records file can decide. A fresh signature of the authority for its own record, which would lower the threshold from two thirds, could automate the guide's procedure, and is left to try. `even_split_is_repaired` is expected to fail.
- The expired record's validators could vote while the false roster is silent. That would pass the expected failure, whose invented validators do not run, but the liar has their keys and can run them. It would also let leaked old keys move an honest validator that is cut off before it has confirmed its records.
