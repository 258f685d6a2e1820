# Python calls the outcome of a package beyond the limits unknown

- **Kind:** wrong answer. `OutcomeUnknownError` tells the builder to submit the same package again.
- **Promise:** invalid bytes give `Rejected`. "Payload, extrinsics and imports together" may have 13,791,360 bytes (docs/builder-guide.md). python/README.md adopts these outcomes.
- **Trigger:** no fault. One package imports from nine packages by hash. Another has 3,072 imports and 4,200 bytes, or 13,791,336 input bytes, which is within the documented limit.

**Expected:** `RejectedError` for the first, and a receipt or `RejectedError` for the second.

**Got:** `OutcomeUnknownError` with the refusal `OVERSIZE` for both.

**Repeats:** 2 of 2 runs. The control, with eight packages and 4,104 bytes, has no such error.

**Cause:** `_check_size` (python/src/coreguard/package.py:291) lacks the dependency limit. It also omits the 98 bytes of the token and the authorizer's configuration, which validators count as input (crates/protocol/src/package.rs:142). The guide omits them too.

**Elsewhere:** packages with 0 or 17 work items, or too much accumulate gas, gave the same exception.
