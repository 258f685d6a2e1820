# A command overwrote an input that came through standard input

Found by an independent tester of the command line, with `cli/stdin_input_overwritten`.

**How it showed.** `submit --file - --receipt block < block` replaced `block` with the receipt.

**Cause.** `check_output` compared canonical paths, and `-` has none.

**Fix.** It compares the device and inode of regular files, and takes those of `-` from the open descriptor. Every command uses this one check.

**Test.** `output_never_replaces_an_input_that_is_redirected_to_standard_input`, for `submit`, `fetch` and `run`.

**Cost.** An output that is a hard link of an input is refused too.
