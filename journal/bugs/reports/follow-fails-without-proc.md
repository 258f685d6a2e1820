# Without `/proc`, `follow --cursor >> FILE` cannot resume

- **Kind:** a follower stops for good. Nothing is lost.
- **Promise:** a later run with the same `--cursor` continues from it (docs/cli.md).
- **Trigger:** `follow` runs in a chroot or a sandbox without `/proc`, and its output file is not empty.

**Got:** the first run works. Every later one exits with 1 and "cannot end the last line of standard output: No such file or directory", although the file ends with a newline.

**Repeats:** 2 of 2 runs. The control, which has `/proc`, passes. So does the code before 8f4a5fde.

**Cause:** `terminate_last_line` (crates/cli/src/delivery.rs) reopens standard output through `/proc/self/fd`, and tolerates only `PermissionDenied`.
