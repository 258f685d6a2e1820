# Live followers returned an importer before its large exporter

An independent tester of the connectors found this, with `imports/test_importer_overtakes_large_exporter.py`. On uplinks of 100 Mbit/s, a small importer was certified 0.6 s before its exporter of 12 MB, and both followers returned it first.

**Cause.** Guarantors accept a parent that is only guaranteed, but followers ordered only the certified packages of a poll.

**Fix.** A follower defers an importer of an unsettled slot if its builder has an uncertified package of that slot, on a followed core, that it imports from. The builder's importers of a deferred package are deferred too, in any slot, or the next block would pass both. A root that an earlier package has exported defers nothing, since the uncertified package may then descend from the importer. The follower also lists two guarantors of each group, one of which is a signer.

**Rejected without building.** Using only the existing listings: two thirds can omit all signers. Waiting for every unknown import: another builder's parent would delay the importer. Looking up the imported keys at the guarantors: a package has up to 3,072.

**Tests.** `importer_and_its_descendant_wait_for_an_exporter_that_only_its_signers_hold`, `importer_waits_only_for_its_own_builder_and_until_its_slot_is_settled`, and Python's `test_deferral.py`.

**Cost.** A poll with a live importer takes one or two more round trips, with three requests per core and rotation, and 2 s if two guarantors of a group are silent. If the exporter is never certified, its builder's importers wait until their slot is settled. Other packages pass them.

**Limit.** An exporter that repair certifies after that, or that no answering validator lists, still comes after its importer.
