# An old and an upgraded guarantor refuse a large package without the third

**Kind:** a core stalls during a documented procedure. **Promise:** receipts continue while versions are mixed (CHANGELOG.md, "Upgrading from 6912f48").

**Trigger:** one guarantor runs 6912f48, one is upgraded, and the third is down or has restarted after the package's anchor.

**Expected:** the two share the bundle by CE 134, and the builder gets a receipt.

**Got:** a package of 1 kB gets one. Three of three packages of 10 MB time out with `NoCosigner`.

**Cause:** each refuses the other's CE 244. `get_guarantee_outcome` (crates/node/src/guarantor/job.rs) then refuses the builder, which ends the upload before the lead has a bundle for CE 134.
