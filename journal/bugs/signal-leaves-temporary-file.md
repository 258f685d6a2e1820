# A signal left a download's hidden temporary file

An independent tester of the clients ended downloads by SIGHUP, SIGKILL and, in Python, SIGTERM (`files/test_signal_leaves_temporary_file.py`). Each left a `.tmpXXXXXX` with all bytes so far.

**Cause.** Only a destructor removed the file.

**Fix.** Every output is written with `O_TMPFILE`, and gets a name only between its sync and its rename. macOS, NFS and hosts without `/proc` keep a named file.

**Test.** `killed_writer_leaves_no_file`.

**What remains.** `object_store` stages the objects of a directory archive under names of its own.
