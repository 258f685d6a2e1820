# A file that changed through a memory mapping got a receipt for mixed contents

**Found by** an independent tester of deployments in the field. A program wrote to the first and last page of a mapped 63 MB file during `submit`. The receipt had one old and one new page.

**Cause.** `submit_file` compared only the length and the modification time. Linux updates no timestamp for a write to a mapped page that is already dirty, and any writer can restore the time.

**Fix.** After the last part is certified, every part is read again and must have the same segments root. All first reads precede all second ones, so the file had exactly those contents in between, unless a writer changed a part and changed it back. The CLI reads a regular file of one package twice for the same reason. That window is milliseconds long, and has no test.

**Cost.** A second read and hash of the file, eight parts at a time.

| Option | Why it lost |
|---|---|
| Comparing `ctime` too | The mapped write changes no timestamp. |
| A lease or a lock | Locks are advisory. A lease refuses any file that is open for writing, and needs its owner. |
| Opening the path again | A file that a rename has replaced was not modified, and its receipt is of one version. |

**Tests.** `file_that_is_modified_without_a_new_timestamp_gets_no_receipt`, and `files/test_mapped_write_gets_file_receipt.py`.
