# A replacement erases its index's exclusions

**Kind:** wrong answer. **Promise:** a package that is reported as expired never gets a receipt.

**Trigger:** two of six validators lie. A successor that runs before its term stores a guarantee, which only its predecessor withdraws.

**Expected:** fewer than a quorum assure the package. **Cause:** the successor takes a shard, and with the liars and one holder it makes the other validators reverse their withdrawals.
