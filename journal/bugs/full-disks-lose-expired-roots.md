# A full disk lost the roots of the packages that it deleted

An independent tester of section relocation found it: `imports/test_full_disks_lose_expired_roots.py`. After three of six disks had been full, a retained importer got no verdict from `audit`.

**Cause.** A section must be deleted even if its roots cannot be saved, or a full disk never empties. Nothing kept those roots.

**Fix.** They stay in memory and are served from there. The write is repeated right after the deletion, and then once per slot.

**Test.** `roots_that_a_full_disk_refuses_are_served_and_saved_later`.

**Cost and limits.** Up to 160 MiB of memory. The roots are still lost if the process ends before the disk accepts them, which takes longer than the deletion only if another program takes the freed space. That program would take the space of a reserve file too.

The expected failure is `roots_that_a_full_disk_refuses_survive_a_restart`.
