# `verify --bundle` accepted a damaged bundle

Found by an independent tester of the command line, with `cli/verify_accepts_damaged_bundle`.

**How it showed.** A bundle that was cut to 4,096 of 1,000,939 bytes gave `is_valid: true`.

**Cause.** Only the package at the start of the file was compared with the receipt.

**Fix.** `verify` calls `VerifiedBundle::verify`, as `fetch bundle` does. That covers every byte, since a package and its mappings have exactly one bundle.

**Test.** `verify_checks_the_whole_bundle`.

**Cost.** The bundle is hashed once.
