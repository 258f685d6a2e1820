# `ulimit -f` below 16 MiB killed `coreguard run` without a message

An independent tester of the clients saw it once.

**Cause.** The limit also applies to the memory file that a PVM worker shares with its caller, which has 16 MiB for exports and then the bundle. Extending it raised SIGXFSZ, in a validator or a builder too.

**Fix.** `SharedMemory::new` compares the length with the limit, and fails with both values. A guarantor then signs nothing for that package, as after any local failure.

**Test.** `run_names_a_file_size_limit_that_is_too_low` in `crates/cli/tests`.

**Cost.** One system call for each package. A program still cannot run under such a limit.
