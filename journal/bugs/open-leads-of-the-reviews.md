# The leads that the reviews had left open

Each finding of `review-of-*.md` that could lose data, give a wrong answer or hang was compared with the code. Those that are not named here had been fixed. Each test below failed without its fix.

## Fixed

| Review | Fault | Fix | Test |
|---|---|---|---|
| Budgets, 8 | A start on a full disk could not save that it had lost records. The next checkpoint then hid the loss, and **five such validators of six let a package with a receipt expire**. | No checkpoint is saved before the loss is. | `loss_that_a_start_on_a_full_disk_finds_is_known_to_the_next_start` |
| Budgets, 7 | A listing that was cut off after eight pages counted as compared. Seven slots of the second target nearly fill those. | The comparison continues after the last entry. A first fix continued at its slot, so one slot of eight pages would have blocked every start. | `returned_validator_is_synced_only_after_all_pages_of_a_long_listing` |
| Packed commits, 8 | A key at another index confirmed its earlier shard of a certified report, over CE 232 and also CE 251. | The index's summary has the shard index. | `key_that_returns_at_another_index_…_of_a_certified_report` |
| Files, 4 | One damaged page rebuilt up to 400 million records in one call, which stopped merges, expiry and the scrub. | The rebuild has the merges' budget for each call. | `a_damaged_run_is_rebuilt_in_steps_…`, `an_unfinished_rebuild_survives_…` |
| Clients, 5 | An exception from a logging filter ended Python's dispatcher, and every later call hung. | It is printed. | `test_exception_of_a_logging_filter_does_not_block_later_calls` |

The review also proposed to replace a damaged run with a gap. That keeps the progress across restarts, but one page would make the validator unsynced for the whole rebuild. By calculation, the largest run takes about 12,000 steps of scanning and 11,000 of merging, or 38 hours of 6 s slots. Only lookups of the damaged page fail meanwhile.

## Left as they are

| Review | Lead | Why it loses nothing, and neither hangs nor gives a wrong answer |
|---|---|---|
| Budgets, 5 | A validator whose vote log is unreadable may vote twice. | It needs two failed reads of a block while others succeed, which is a damaged disk and one of the tolerated 341 faults. Abstaining would keep a halt. It is still not logged. |
| Store, "A dropped parent" | A restart does not try such a parent again. | It is dropped after 16 attempts over 32,767 slots, or behind 32,768 others. Up to 15 other validators keep it, and without any an audit reports an unverified dependency. |
| Store, smaller ones | `has_lost_records` and a scrub step can take long, and `GetEvents` can delay `GetUpdate`. | Each is bounded by one section or one timeout. |
| | A checkpoint between a rebuild and its verification | The only caller waits for `Catalog::is_indexed`, which includes the verification. |
| Switch, node, 6 | `overflow_start` lasts until a restart. | It only keeps a validator incomplete, after 65,536 pending reports that it lacks. |
| Packed commits, 6 | 0.3.0 ignores tail copies. | A start now writes the block back if it can, and the changelog says to start once before a rollback. |
| Clients, 2 | A prefix of the desired state adds a rollup without its quota. | The next record has the quota. |
| Clients, 3 | A lookup among only faulty validators | It exceeds P2's bound on faults. |
| Clients, 4 | A get of an uncertified package's data | A commitment now names its certified event, and one of 0.3.0 is verified against its root. |
| Clients, 6 | An output path that contains a key is printed. | It is the caller's own argument. |
