# Python's follower returns a report with a provably false mapping

- **Kind:** a wrong answer. The fix of `imports/test_false_mapping_disables_python_read.py` left out the follower, which that report names.
- **Promise:** a follower audits the reports of a disputed package and returns no false one (docs/builder-guide.md, docs/protocol.md, CHANGELOG.md).
- **Trigger:** a `publish` package imports one undisputed parent by hash. Two of nine validators certify its correct report, and a second one that maps the parent to a root which nobody exported.

**Got:** Python's follower returned both reports in 2 of 2 runs, and logged the dispute. `follow` returned only the correct one.

**Cause:** `select_reports` in python/src/coreguard/disputes.py calls only `check_reproduced`, which refines each report under its own mappings. `_prove_mappings` in search.py is used only by `find_guarantee`.
