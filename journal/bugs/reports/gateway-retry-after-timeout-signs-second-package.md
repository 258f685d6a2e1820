# A retry after a put's timeout certifies a second package

- **Kind:** broken promise, low: it costs quota and storage. A variant of `connectors/gateway_retry_signs_second_package`.
- **Promise:** GATE-8: a retry on the same gateway costs no second package until the signing window ends.
- **Trigger:** `--timeout-secs` ends before the package's window, while two of six validators are paused. The script sets a short timeout. With the defaults (90 s, window of 72 s), a put that waited 18 s in the backlog or was anchored again is in the same state (not run).

**Got:** 503 "the package is guaranteed, but its outcome is unknown". The retry gets 200, and both packages are certified.

**Cause:** `run_submission` (crates/cli/src/gateway/publisher.rs) forgets a submission after any error, although `SubmitError::Timeout` has the guarantee whose receipt a retry could collect.

**Elsewhere:** none found.
