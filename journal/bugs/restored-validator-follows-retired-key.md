# A restored validator accepted a retired key's record

An independent tester of the operator's procedures found it, with `schedule/test_restored_validator_follows_retired_key.py`. The validator started first, on a backup from before a key rotation. It took the retired key's record, and then stayed ready without assuring anything.

**Cause.** An offer extended the schedule for good, although the validator's schedule could lack a change of authority.

**Fix.** Before it adds offered records, a validator fetches the records of V − Q + 1 current validators, who include a member of every quorum, and otherwise refuses with `NotSynced`. It counts itself among them only once no further peer answers. That also covers a validator that was cut off, and an empty directory. A check only at the start would not. Meanwhile it dials silent peers at the offered addresses, or restarted validators could never accept the record that corrects all their addresses.

**Test.** `validator_that_missed_a_rotation_refuses_the_retired_keys_record`. `restarted_validators_accept_the_record_that_corrects_all_their_addresses` guards the recovery.

**Cost and limits.** Each new record costs every validator a status request to a third of its peers. A new validator that reaches none of `network.json` needs `bootstrap_peers`, as the guide already said; the authority's offer no longer starts it. A restored validator can still be misled while the only peers that are up have missed the rotation too. Records that a validator fetches from one peer are not checked in this way, so a lying validator that also holds a retired key can still mislead one that has missed the rotation.
