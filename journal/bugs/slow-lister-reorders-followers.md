# A slow lister made a follower return importers first

An independent tester of the clients and connectors found it, with `follow/test_slow_lister_reorders_followers.py`. With one slow validator, Python's followers returned 3 to 9 of 30 importers before their exporters.

**Cause.** A live poll lists one validator in Python and three in Rust, which may hold only the importer so far.

**Fix.** After it has found a new importer, a live poll lists two thirds of the validators. Those include an honest holder of every exporter that was certified before.

**Test.** `importer_follows_an_exporter_that_the_sampled_listers_lack` and `test_live_listing_has_an_exporter_that_its_first_lister_lacks`.

**Cost and limits.** A live importer takes one more round trip, with a request per followed core to two thirds of the validators. That was not timed at 1,023 validators. Python also repeats the last page of a single core's listing if it has an importer. An exporter that is certified after its importer can still come later.
