# `follow` outlived its consumer, and made the next one skip packages

An independent tester of the clients found it, with `follow/test_orphaned_follower_skips_packages.py`. On an idle core, the orphan kept the cursor file locked, and appended its own cursors after the one that the restarted consumer had written.

**Cause.** Only a failed write showed that the reader had left, and an idle step writes nothing.

**Fix.** `follow` polls its standard output for an error or a hangup every 50 ms and before each line, with or without `--cursor`, and exits.

**Test.** `follower_of_an_idle_core_exits_once_its_reader_has_left` in `crates/cli/tests`, for a pipe and a socket. It hangs without the fix.

**What remains.** The exit saves the position of the lines that were read. A consumer that is restarted within those 50 ms can still write its cursor first.
