# Commands ignored SIGINT and SIGTERM while they printed their result

Found by an independent tester of the interfaces, with `receipts/test_signals_ignored_while_printing_result.py`.

**How it showed.** `status`, `submit` and `fetch` survived SIGTERM while their result waited for a full pipe.

**Cause.** The thread that forces the exit ended with the command's task, but tokio never restores a signal's default action.

**Fix.** The thread lasts as long as the process. It waits during an orderly cleanup, which is the task's destructors and `follow`'s wait for its reader, unless a second signal arrives. `node` starts it before it prints an error.

**Test.** `result_that_waits_for_a_full_pipe_does_not_block_signals`.

**Cost.** None known.
