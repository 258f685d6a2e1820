# One false report uses up the ancestors that the correct one needs

- **Kind:** reads and imports fail for as long as the reports are retained. Sorting the candidates by plausible mappings does not prevent it.
- **Promise:** readers and importers rerun refine to find the correct report (docs/guarantees.md). The README excepts only chains of over 8 imports, expired ancestors and PVM programs.
- **Trigger:** a `publish` package imports by hash from the end of a chain of four, and from a parent of its own slot. Two of nine validators certify a false report of that parent, and a second report of the importer that maps it to the false root.

**Got:** in 2 of 2 runs, `fetch --package`, `submit --import-package` and Python's `find_guarantee` all failed. `audit --receipt` of the correct report succeeded. Without the false reports, all succeed.

**Cause:** `resolve_dispute` in crates/recovery/src/disputes.rs and `_resolve_dispute` in python/src/coreguard/search.py share one limit among the candidates, and charge an ancestor again for each. The false candidate takes five, which leaves too few for the correct one. `sort_by_mappings` calls both plausible, since a report of the parent has the false root. Python does not sort at all.
