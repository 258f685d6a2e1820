# A failed fetch changed a follower's order

Found by an independent tester of the CLI, with `cli/follow_order_lost_after_timeout` and `history/follow_order_lost_in_outage`. With a validator down or restarting, importers came before their exporters.

**Cause.** A package that did not arrive counted as importing nothing.

**Fix.** Both clients retry until it arrives, has expired, or is proven not to be in its bundle.

**Test.** `test_order_holds_across_cores_after_a_failed_fetch` for Python. `importer_follows_its_exporter_after_its_package_could_not_be_fetched` for Rust, which fails without the retry.

**Cost and limits.** The follower waits for that package.
