# Leads from a review of the clients after 7ca1b54f

None has been reproduced.

1. (Fixed: see `../ledger-clients.md`.) **A follower's trace has no bound** (`client/src/follow/order.rs`, `trace_ancestry`). It surveys one key after another until a candidate is proven. A builder that makes a cycle of equal roots, with an ancestor of 3,072 imports in that slot, could cost each follower of its core thousands of sequential surveys. Other builders' packages wait meanwhile. A time limit that sets `is_order_uncertain` would bound it.
2. **A prefix can add a rollup without its quota** (`client/src/authority/removals.rs`). Only removals from the last record are checked, and the wait of 3 s is gone. If a writer stops between a new rollup's `cores` and its `quota`, the rollup can be signed without a limit until a later record.
3. **Python's lookup is weaker where R is at most a third** (`recovery/src/guarantees.rs`, `search_peers`, and `survey.rs`). With 12 validators, a client that reaches only 4 faulty ones accepts their sole report, if it matches the package. Requiring more than a third would end reads from any R validators, and would not suffice, since honest validators that lack the report also answer. The case exceeds P2's fault bound.
4. **A gateway's get does not tie the data to the certified package** (`cli/src/gateway/reader.rs`). Two colluding guarantors could have an invalid encoding of a root certified, while the input comes from an uncertified package of that root.
5. **Python's dispatcher thread can end** (`python/src/coreguard/_calls.py`). An exception from a logging filter or handler ends it, and every later call then hangs.
6. **Output paths are not masked** (`check_output` and `write_output` in `cli/src/output.rs`). `submit --receipt missing/KEY` would print the key.
