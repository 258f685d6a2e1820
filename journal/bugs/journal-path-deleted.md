# `submit --journal` deleted a device, its receipt or its input

Found by an independent tester of the command line, with `cli/journal_path_deleted`.

**How it showed.** `--journal /dev/null` unlinked the device. A journal path that was also `--receipt` or an empty `--file` was deleted, with exit status 0.

**Cause.** A journal accepted anything that read as empty, and was removed by path. `--journal` was the only written path that skipped `check_output`. Python's `Journal` had the first two faults.

**Fix.** Both journals refuse anything but a regular file, and remove a path only while it names the file that they opened. They remove the target of a symbolic link and not the link, so `/dev/stdin` is safe too. `submit` compares `--journal` with its inputs and `--receipt` before it reads anything.

**Test.** `journal_is_not_an_input_the_receipt_or_a_special_file`, `device_is_refused_and_a_file_that_replaced_the_journal_is_kept` and `python/tests/test_journal.py`.

**Cost.** None.
