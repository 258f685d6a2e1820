# A symbolic link bypassed the lock of `--records`

An independent tester of the operator's procedures found it, with `storage/test_symbolic_link_bypasses_lock.py`. A second authority ran on the same file.

**Cause.** The lock file was beside the link, while writes followed it.

**Fix.** The lock is beside the resolved path, as that of `follow --cursor` is.

**Test.** `link_to_the_records_file_shares_its_lock`.

**Cost and limits.** None.
