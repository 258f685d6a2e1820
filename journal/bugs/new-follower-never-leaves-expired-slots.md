# `follow --json` spent 2 s on each expired package

An independent tester of the clients' records found it (D12), with `follow/test_new_follower_never_leaves_expired_slots.py`. A follower whose page had begun to expire fell ever further behind.

**Cause.** Each line fetched its package. Validators denied the expired one, and a denial is retried for 2 s because a shard may be in transfer. `follow --audit` and the ordering of a slot's importers paid the same, and the command prepared one line at a time.

**Fix.** `find_package` asks no validator for a package whose expiry the ledger has proven. A read of such a bundle still asks each holder, since data can outlast its retention, but does not retry a denial. `follow` prepares 16 lines concurrently. Its runtime has a worker thread, because a write to a full pipe blocks the main thread, and the timeouts of the next lines would otherwise end with `imports: null`.

**Rejected.** Failing every read of a proven expiry at once. Deletion waits some slots longer, and an archive's writer can use them.

**Test.** `description_and_audit_of_an_expired_package_wait_for_no_retry` in the simulation, which fails without the fix.

**Cost.** A package that is expired and not yet deleted has no `builder` or `imports` in a description. `follow --audit` can hold 17 bundles.
