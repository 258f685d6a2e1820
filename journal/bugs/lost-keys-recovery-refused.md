# A third of the keys could no longer continue the schedule

An independent tester of custody found it, with `authority/test_lost_keys_recovery_refused.py`. With two of six keys left, both validators refused every new record. The fix of `schedule/test_restored_validator_follows_retired_key.py` had caused it.

**Cause.** Before accepting an offer, a validator required the records of a third of the validators, and never counted itself.

**Fix.** A member counts itself once no further peer answers.

**Test.** `third_of_the_keys_suffices_to_replace_the_lost_ones`.

**Cost.** A validator that was restored from before a rotation can accept a retired key's record if the only peers that are up, one short of a third, have missed the rotation too.
