# After a rollback and a second upgrade, `list` failed

An independent tester of the operator's tools found it: `upgrade/test_second_upgrade_breaks_listing.py`. Every validator also stayed incomplete.

**Cause.** Release 0.3.0 had deleted packages that the halted ledger still retained as certified. Each validator searched for their guarantees until they expired, and meanwhile answered lookups with `NotSynced`.

**Fix.** A guarantee from before the header's `complete_start` is requested once, from up to 16 peers while two thirds are connected, and then only by the sweep. It no longer counts as absent, so lookups deny it and `list` omits it.

| Option | Why it lost |
|---|---|
| Start listings and the walk at `complete_start` | After an outage under 0.3.0, packages before that slot can be retained and intact. They would be neither listed nor refilled. |

**Test.** `upgrades::certified_package_that_was_deleted_during_a_rollback_fails_no_listing` fails without the fix.

**Cost.** `list` looks up each deleted package until the ledger's retention has passed it.
