# Where R is at most a third, lying validators fail a read by segments root

- **Kind:** certified data is unreadable by its root. It affects sizes such as 12, 30, 48 and 99, and not 1,023.
- **Promise:** certified data can be rebuilt with a third of the assurers lying (P2 in docs/guarantees.md).
- **Trigger:** four nearby validators of 12, where R is 4, answer each CE 225 with a full page of invented positions.

**Got:** `fetch file --segments-root` fails at its deadline with "too few validators answered the lookup". With pages that are one entry shorter, it returns the file.

**Cause:** `tally_pages` in crates/recovery/src/survey.rs continues after the Rth lowest end of a full page, on the assumption that R validators include an honest one. It never drops a validator whose positions have no guarantee.

**Elsewhere:** lookups of a package hash and imports use the same survey when their first lookup is in doubt.
