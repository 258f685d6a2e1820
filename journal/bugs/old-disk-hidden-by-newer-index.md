# A run of another section hid the shards of a returned disk

An independent tester of the store found it: `storage/test_old_disk_hidden_by_newer_index.py`. A validator ran on a backup, its old disk was copied over the directory, and half of that disk's intact shards were not served.

**Cause.** A restored directory reuses the section numbers after its backup, with the same salt. A run was checked only against the salt and a minimum length.

**Fix.** A start reads the first two heads of each section in each run's range, and the first one after the run's last entry. If the run lacks one of them, it is rebuilt.

**Rejected.** A salt per section would make earlier releases erase the sections after a rollback. Random section numbers would not protect existing runs.

**Tests.** `a_run_of_another_section_with_the_same_number_and_salt_is_rebuilt` and `a_run_of_a_shorter_copy_of_a_section_is_rebuilt`.

**Cost.** Two head reads and index lookups per section at each start.
