# After a full disk, `follow --cursor >> FILE` passes a package that has no valid line

- **Kind:** a follower's output loses a package, after an ordinary fault.
- **Promise:** `follow` prints each certified package once, one per line. "Only a line that exceeds the pipe's capacity can be left incomplete" (docs/cli.md).
- **Trigger:** the volume of the output file becomes full, and `follow` exits with 1. Space is freed, and the same command runs again.

**Got:** the first run left the start of a line, and the second appended the whole line to it. One of 12 packages is only in a line that is not JSON, and the cursor has passed it.

**Repeats:** 2 of 2 runs. The control, whose volume has space, passes. Release 5c6e8ca has it too.

**Cause:** `write_stdout` fails after a short write, and `Delivery` (crates/cli/src/delivery.rs) neither removes that part nor starts the next run on a new line.

**Elsewhere:** by the code, a power loss that keeps a part of the last, unsynced line. Removing the part at the failure would not cover that.
