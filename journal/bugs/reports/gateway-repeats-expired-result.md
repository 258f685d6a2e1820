# After its clock was set back, a gateway confirms a put from the result of an expired package

- **Kind:** confirmed data is not stored. That needs a step of the clock that exceeds retention. A smaller step shortens the input's retention by up to its size.
- **Promise:** "Putting an input again extends its retention", and a put gets an earlier result only "until the package's signing window ends" (docs/gateway.md). A builder's clock may be behind (docs/builder-guide.md).
- **Trigger:** the gateway's wall clock is set back by an hour during the signing window of a put. The input expires, and is put again before any other request makes the gateway follow the network's time.

**Got:** 200 for the second put, and 404 for a get right after it.

**Repeats:** 2 of 2 runs. The control, without the step, passes. Release 5c6e8ca has it too.

**Cause:** `Publisher::run_submission` (crates/cli/src/gateway/publisher.rs) keeps the result until `wait_for_slot(window.end)` returns, which reads only the client's clock. Nothing compares that with the monotonic clock or the network's time.
