# The dashboard showed a shard after its expiry

Found by an independent tester of the dashboard (D4, no script). A lookup said "Certified … and holds its shard" after the retention had ended.

**Cause.** `History` only ever set `has_shard`, since no event announces a deletion, and no state stood for expiry.

**Fix.** A guaranteed package is *Expired* from its expiry slot on, unless the validator is syncing and its clock may be wrong. Reading the selected cell from the store now also clears `has_shard`. Expired packages are not surveyed, because their peers' denials would read as a missed quorum.

**Test.** "a package is expired once its retention has ended" in `crates/rpc/dashboard/test/verdicts.test.js`, which fails at 5c6e8ca. The clearing of `has_shard` has no test of its own.

**Cost and limits.** A damaged shard shows only once its cell is selected. The tile "Store" counts it before that.
