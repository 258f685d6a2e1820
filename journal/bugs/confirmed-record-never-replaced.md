# A validator keeps a confirmed record that its peers have lost

An independent tester of the schedule's fixes found it with `schedule/test_confirmed_record_never_replaced.py`. Five of six validators were restored to backups, and an authority without its file signed another record. The sixth kept the first record, stayed ready and logged nothing.

**Cause.** A record that two thirds had shown was final, and was not compared again. `schedule/test_split_schedule_never_repaired.py` failed too.

**Fix.** In each slot a validator compares one page of records with one connected peer. A different record is logged, and reopens the comparison. A confirmed record yields only to two thirds of the current validators, only if its signer is still the authority, and only while the schedule's last packages are retained. Otherwise the validator keeps it and logs an error.

**Wrong guess.** No rule seemed able to tell this from keys that leak later. But keys leak after their retirement, and whoever has the current authority key can appoint any validators anyway. `confirmed_record_is_kept_against_keys_that_leak_later` used the current key, and so contradicted the scripts. It now retires the key first.

**Test.** `confirmed_record_yields_to_the_current_authority_and_validators`, with six and nine validators.

**Cost.** One request per validator and slot, for up to 128 records. The current authority and two thirds of the validators together can now change a record. `confirmed_record_never_changes` shows that as an expected failure. It cannot pass together with the repair: after such a restore, either one side's record changes or the validators stay split.
