# A validator erases another validator's sections

**Kind:** data loss. **Promise:** "A directory of another network, validator key or format version is refused" (docs/storage.md).

**Trigger:** two validators on one host start with each other's `sections` volume, as after device names were swapped. Each keeps its own `identity`.

**Expected:** both refuse to start, and change nothing.

**Got:** both become ready, and both retained sections are erased.

**Repeats:** 2 of 2. The control, with the right volumes, passes.

**Cause:** `Header::load` reads no section's header if `identity` is intact (crates/store/src/identity.rs:67). With the wrong salt the scan finds no entry, and recovery truncates the section (crates/store/src/store/recovery.rs:69). It is the cause of `restored_sections_deleted`, but these sections must be refused and not adopted.
