# A full pipe blocked SIGINT and SIGTERM

Found by an independent tester of the CLI, with `cli/signals_ignored_on_full_pipe`. `fetch`, `list` and `follow` ended only by SIGKILL.

**Cause.** The thread that handles the signals was blocked in a write.

**Fix.** A second thread ends the process with status 1 if a signal stays unhandled for 5 s. That covers every blocking call of every client command.

**Test.** `unread_pipe_neither_moves_the_cursor_nor_blocks_signals`.

**Cost and limits.** One thread per command. Such an exit runs no destructors.
