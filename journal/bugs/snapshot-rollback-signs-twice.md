# A rollback of all machines allows a second report

**No fix exists, so `docs/guarantees.md` states it as a limit.**

An independent tester of the known issues found it, with `clocks/test_snapshot_rollback_signs_twice.py`. All disks and clocks went back 20 s, and honest guarantors signed another report for a package that imports by hash.

**Cause.** The signing log and the floor go back together, and the mapping of an import by hash comes from the history.

**Argument.** The restored machines equal the earlier ones bit for bit, so any rule that refuses to sign after the rollback also refuses before it. Only a report that depends on the package alone avoids this, and the package format has no field for the expected mapping. Importing by segments root has that property.

A related lead, which was not reproduced: pauses with stopped clocks that add up to two thirds of the validators make the others give up their floors. That is a rollback of two thirds of the clocks. The signing logs survive it, so a second report also needs a lost disk.

**Test.** The script.

A second reading of this argument found no gap. The restored validators are deterministic functions of their disks, clocks and messages, and all three can equal those of the first history. A witness outside the rollback, such as the authority or a client, would have to be asked before the first signature after every start, and a snapshot of memory has no start.

A third reading looked at the report instead of the signer. Its only input outside the package is the mapping, and a parent that is guaranteed in only one of the two histories cannot give the same one in both. Refusing all imports by hash would close the bug, but JAM's package format requires them. No fix is left to try.
