# A parent is stored again for each child

- **Kind:** disk use beyond the formula and outside every quota, in plain use. Caused by 34cfc27.
- **Promise:** "For each package that is imported by hash, 16 validators also store 4/3 of its encoding" (docs/operator-guide.md, "Sizing").
- **Trigger:** packages of different slots import one parent by hash. Here the parent has a payload of 150 KB, and 31 children have 5 bytes of data each.

**Got:** `state/parent-packages-*` has 6,410,496 bytes, where the guide gives 200,582. 2 of 2 runs. With one child, it has 208,912.

By calculation, a rollup that names eight parents of 200 KiB in every slot adds 2.2 MB per slot to each holder, or 880 GB in 28 days. A parent with 3,072 imports that is named in every slot takes 56 GB.

**Cause:** `Synchronizer::keep_parent` (crates/node/src/custody/parents.rs) adds the whole package again whenever a child is newer than the slot in the file's name. `ExpiredRoots::write_rows` (crates/store/src/index/expired_roots.rs) does not remove the new rows that equal old ones, and never merges files of different spans.
