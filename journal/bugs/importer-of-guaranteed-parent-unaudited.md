# `follow --audit` gave no verdict while the parent was being scattered

An independent tester of the connectors found this, with `imports/test_importer_of_guaranteed_parent_unaudited.py`. Valid importers that were certified 10 s before their parents had `is_valid: null`.

**Cause.** Validators deny a guaranteed package until their shard arrives, and `follow` took the first unverified dependency as final.

**Fix.** `follow` calls `Client::audit_until_settled`, which checks the dependencies again in each slot until every slot in which a parent can be anchored is settled. It refines the package once. `audit` still answers at once, since it passes no package and can be run again.

**Test.** `audit_waits_for_a_parent_until_its_slot_is_settled`.

**Cost.** A dependency that stays unverified pauses `follow --audit` until that slot is settled. The pauses overlap, so the lag does not accumulate.
