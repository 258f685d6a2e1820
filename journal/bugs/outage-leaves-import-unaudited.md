# One silent validator made `follow --audit` pass an importer without a verdict

An independent tester of long runs found it, with `imports/test_outage_leaves_import_unaudited.py`. Two of six validators had been refilled since the parent expired, and a third was down for 15 s.

**Cause.** An unconfirmed root was final once two thirds had answered, even if a silent validator could confirm it.

**Fix.** That is now an error, which followers retry. A faulty third cannot cause it for a root that no honest validator has. The lower threshold of `bugs/expired-parents-unverified.md` already passes the script, but a further refill brought the bug back. Python raises an error in both cases.

**Test.** `audit_is_retriable_while_a_silent_validator_could_confirm_a_root`.

**Cost.** Such a follower waits until that validator returns or is replaced, or the package expires.
