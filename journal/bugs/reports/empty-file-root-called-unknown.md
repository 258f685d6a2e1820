# A read by the segments root of an empty file says that it was never guaranteed

- **Kind:** wrong answer, minor. The package's receipt still works.
- **Promise:** a retained certified package is never called unknown (docs/guarantees.md), and `fetch` selects a package by `--segments-root` (docs/cli.md).
- **Trigger:** no fault. `submit` publishes an empty file, and `fetch file` gets the `segments_root` that it printed.

**Expected:** the empty file, or an error that says that the zero root selects no package.

**Got:** "no validator knows segments root 0x00...: it was never guaranteed, or its retention has ended".

**Repeats:** 2 of 2 runs. The control, with one byte, passes.

**Cause:** the store does not index the zero root (`Key::SegmentsRoot`, crates/store/src/types.rs), and `Client::find_guarantees` (crates/client/src/read.rs) takes the denials for proof of absence.
