# A live follower missed the exporter of another core

Found by an independent tester of the clients' recorded histories, with `follow/test_python_live_order_across_cores.py`. At a round trip of 150 ms, Python returned 10 of 25 importers first.

**Cause.** Cores are listed at different times, so one pass could miss the exporter and find its importer.

**Fix.** Both followers of several cores list the same slots again, until a listing adds no package with imports.

**Test.** `importer_follows_an_exporter_that_the_listing_of_its_core_has_missed` and `test_importer_follows_an_exporter_that_the_first_listing_of_its_core_has_missed`.

**Cost and limits.** Such a follower returns an importer one listing later. An exporter that every sampled lister lacks still comes late.
