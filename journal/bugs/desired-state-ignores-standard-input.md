# `--desired-state -` opened a file of that name

An independent tester of the operator's tools saw it, without a script. `docs/cli.md` says that `-` is standard input.

**Cause and fix.** The authority passed the path on unchanged. It now reads standard input, once.

**Test.** An assertion of the dry run in `crates/cli/tests/it/operator.rs`. The earlier binary was seen to fail that command, but the test was not run against it.
