# After a restart, validators deny shards that they hold

An independent tester of the clients' record found it with `listing/test_restart_calls_certified_package_uncertified.py`. All validators were killed just after a receipt. For up to one block interval after their restart, listings had `is_certified` false for that package.

**Cause.** `maintain_holdings` looked for its term before the ledger's log was replayed, and chose its sleep afterwards. If the replay had ended in between, the term stayed unknown for a block interval. The rule Assure then gave `Unknown`, which `confirm_shard` turned into "not held". Such a validator also assured nothing, although it called itself ready.

**Fix.** `Unknown` is an error in every slot that is not settled, whatever its cause. Only there do clients take a missing confirmation as a denial. In a settled slot they ask the ledger, and a pending entry must not fail the rest of a request. A pass that began without the state is now repeated after 100 ms, and does not begin the scan of the store.

**Tests.** The system test, which CI runs. `restarted_validator_denies_no_shard_and_assures_once_it_signs` checks the same promise over 100 simulated restarts, but passes without the fix: the simulation did not hit this race.

**Cost.** A client's CE 232 can fail as `NotSynced` for up to 100 ms longer after a start.
