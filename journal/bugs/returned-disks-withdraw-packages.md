# Disks that returned one at a time withdrew certified packages

An independent tester of the operator's tools found it (`operator/returned_disks_withdraw_packages`): `list` omitted all earlier history.

**Cause:** two thirds of empty directories excluded everything, and each returning validator withdrew its reports. A reversal needed two thirds that list the report.

**Fix:** a quorum of stored shards is a certificate, so it prevents or reverses a withdrawal whatever the seals say. Two thirds are too few: `model_detects_a_restoration_by_two_thirds_of_stored_shards`.

**Test:** `certified_packages_are_listed_after_old_disks_return_one_at_a_time`.

**Cost:** a validator with the shard of a withdrawn report polls about a third of the validators once per round interval. Answers can still be false while two thirds run on empty directories, and for one interval after a quorum is back.
