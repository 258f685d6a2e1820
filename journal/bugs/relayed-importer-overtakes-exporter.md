# With relayed shards, followers returned children before their parents

An independent tester that checked a record of clients' requests found it, with `follow/test_relayed_importer_overtakes_exporter.py`. Without any fault, 5 to 10 of 300 pipelined blocks preceded their parents, unmarked.

**Cause.** A follower found uncertified exporters by listing two of their guarantors. A validator lists only stored shards, and a guarantor's own shard passes through a relay like any other. An import from a package that the follower had never seen counted as satisfied.

**Fix.** For an importer of an unsettled slot, each import must match a candidate or a recently returned package, or else is looked up at all validators. An exporter that is found becomes a candidate, so the importer waits for it as before. If none is found, the importer is marked `is_order_uncertain`. So is one with more than 128 keys to look up.

| Option | Verdict |
|---|---|
| Guarantors store their own shard first | Not enough: slow writes, and validators of earlier releases, leave the same gap. |
| The ordinary lookup by package hash | Tried. It fetches the parent's package to authenticate the report, which fails while few hold it, and costs a fetch for every old parent. |
| Defer the importer until its slot is settled | An import that was never guaranteed would cost 20 slots, and a lookup in each poll. |

**Test.** `importer_waits_for_an_exporter_that_no_guarantor_lists_or_is_uncertain`, for imports by hash and by root. It fails without the fix.

**Cost.** A live follower fetches each importer's package, unless its report's mappings account for all imports. A parent on another core, or one that it has not returned recently, costs a lookup. One that few validators hold delays that poll by up to two seconds.
