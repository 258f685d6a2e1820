# A power loss kept the cursor and lost its lines

An independent tester of the clients found it with `follow/test_follow_cursor_outlives_output_file.py`. After `follow --cursor >> FILE` and a power loss, the resumed file lacked a package.

**Cause.** The cursor could reach the disk before standard output did.

**Fix.** If standard output is a regular file, each line is synced before its cursor is saved.

**Test.** `cursor_is_not_saved_before_the_output_file_is_synced`.

**Cost.** One `fdatasync` per package, which limits how fast such a follower catches up. A file behind a pipe is the consumer's to sync.
