# Commands ignore SIGINT and SIGTERM while they print their result

- **Kind:** hang, low. A variant of `cli/signals_ignored_on_full_pipe`.
- **Promise:** the signal thread "covers every blocking call of every client command" (journal/bug-signals-ignored-on-full-pipe.md).
- **Trigger:** the pipe is full when the command prints its final result, as in `fetch file --output - 2>&1 | stalled` with a file of 64 KiB, or `status` and `submit` on a shared pipe that is not read.

**Got:** all three still run 10 s after SIGTERM, and end only by SIGKILL or when the pipe is read.

**Cause:** the watchdog of `wait_for_shutdown` (crates/cli/src/process.rs) ends with `run_until_shutdown`, but tokio never restores the default signal action. `main` and `submit::run` print the report after that.

**Elsewhere (read only):** the `error:` line in `main`, `Delivery::finish`, and the second Ctrl-C of any command that prints after an interruption.
