# A package's child counted as its exporter

An independent tester of the followers' fixes found it, with `follow/test_descendant_counts_as_earlier_exporter.py`. A follower of one core reversed up to 10 of 16 chains.

**Cause.** Both roots of a cycle had an exporter in the same slot on another core, and those had equal ranks.

**Fix.** An exporter whose mappings name a pending package does not count. Within the importer's slot, one without imports ranks higher than one with imports, which may be a descendant.

**Test.** `descendant_on_another_core_does_not_count_as_an_earlier_exporter`, and a further case of `test_later_package_does_not_count_as_an_earlier_exporter`.

**Cost and limits.** No further request. The ranks are still equal if both exporters import only by root, which `bugs/chain-by-root-is-reversed.md` resolves.
