# A gateway fails an input for as long as its clock was once ahead

- **Kind:** a rollup stops, with a false outage. The fix of `gateway/test_gateway_retry_after_timeout_signs_second_package.py` introduced it.
- **Promise:** 503 means that "the network is down or too slow", and a retry repeats a package only during its signing window (docs/gateway.md).
- **Trigger:** one put times out while the gateway's clock is an hour ahead. The clock is corrected, and the batcher retries that input.

**Expected:** 200.

**Got:** 503 for all eight retries, with "the package's anchor slot is in the future; check the builder's clock". Other inputs got 200 meanwhile. By the code, this lasts for the hour or until a restart, and a batcher cannot skip an input.

**Repeats:** 2 of 2 runs. The control, whose failed put has another input, passes.

**Cause:** `Publisher::submit_work` (crates/cli/src/gateway/publisher.rs) keeps the package of a timeout in `undecided_packages`, although no guarantor admitted it. `take_undecided_package` drops only packages whose window has ended, and returns one whose window has not begun.

**Elsewhere:** `connectors/python_future_anchor_in_journal` was the same mistake.
