# A rolling upgrade ignored a full disk

An independent tester of storage found it: `upgrade/test_upgrade_ignores_full_disk.py`. With one full disk of six, the guide allowed a restart that stopped receipts.

**Cause.** The procedure and `has_quorum` counted validators that answer, although one with a failing disk assures nothing.

**Fix.** `status` has `assuring_count`, which omits syncing validators and failing disks. `has_quorum` and the guide use it.

**Test.** `restart_on_full_disks_denies_no_certified_package` checks the count.

**Cost.** `has_quorum` is also false while too many validators are starting.
