# After a full disk, `follow` appended a line to an incomplete one

An independent tester of the clients and connectors found it, with `follow/test_full_disk_corrupts_follow_output.py`, also in 5c6e8ca. One package had no valid line, and the cursor passed it.

**Cause.** A short write left the start of a line, and the next run continued there.

**Fix.** With `--cursor`, a run first ends the last line of a regular output file. That also covers a power loss. The incomplete line stays, so a consumer must skip it.

**Rejected.** Truncating the file could delete what another process has appended.

**Limit.** It needs `/proc`, and permission to read the file. Without those, `follow` runs as before. The first fix failed without `/proc`, as an independent tester of it showed with `follow/test_follow_fails_without_proc.py`. `output_file_without_a_path_is_accepted` covers that.

**Test.** `incomplete_line_of_the_output_file_is_terminated`.
