# The cursor passed lines that were still in the pipe

Found by an independent tester of the CLI, with `cli/follow_cursor_passes_unread_lines`. A consumer that exited lost 77 of 100 packages.

**Cause.** The cursor was saved once the kernel had buffered the line.

**Fix.** For a pipe, `follow` saves the cursor of the last line that `FIONREAD` shows as read. JSON lines carry their cursor. Writing one line at a time was rejected, since a parent that reads only after SIGTERM would get one line. The lock file is also opened without truncation, beside the target of a symbolic link.

**Test.** `unread_pipe_neither_moves_the_cursor_nor_blocks_signals`.

**Cost and limits.** An exit waits for unread lines: see `bugs/follow-repeats-after-sigterm.md`. Lines in the consumer's own buffer or in a TCP socket count as read, so such a consumer saves the line's `cursor`. A line that a full disk has torn is not repaired.
