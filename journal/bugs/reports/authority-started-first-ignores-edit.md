# An authority that starts before the validators signs the old roster

- **Kind:** a regression from f2e7759, under an ordinary fault. Release 5c6e8ca passes.
- **Promise:** the authority follows the desired-state file, and an edit takes effect within 1.25 horizons ([operator guide](../../../docs/operator-guide.md#the-authority)).
- **Trigger:** one rollup is added and another revoked during an outage of all processes. The authority starts 8 s before the validators.

**Got:** it signs the old roster up to a whole horizon ahead, and logs `the desired state changed` 3 s later. The revoked rollup gets a receipt, and the added one is rejected as not authorized.

**Repeats:** three of three runs. The control and release 5c6e8ca each passed twice.

**Cause:** `load_text` in crates/client/src/authority/loader.rs now fails below a quorum even if every address resolves, so `run` starts without a target. When the validators return, `advance_or_repeat` repeats the last record at once, while `load_settled` waits for `SETTLE_DURATION`.
