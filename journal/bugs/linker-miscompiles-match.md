# The documented build tool miscompiled a `match`

An independent tester of the earlier known issues showed it, with `programs/test_linker_miscompiles_match.py`. The network certified a `Panic` for a correct program.

**Cause.** `polkavm-linker` 0.37, which `cargo-jam-build` 0.1.29 requires, folds a load from read-only data although a relocation covers it. Version 0.38 checks that, but no release of the tool has it.

**Fix.** The documented installation patches the tool's linker with `programs/linker`, which re-exports 0.38. A `coreguard link` command would have been a second tool for the same job.

**Test.** `jump_table_with_a_constant_index_is_linked_correctly` runs the blob of `programs/jump-table`. It fails with the blob that the unpatched tool builds.

**Elsewhere.** Both tools build identical blobs from the six other programs, so those were not miscompiled.

**Cost.** Users install the tool again, from a checkout, and rebuild their programs. A tool that is installed without the patch still has the bug.
