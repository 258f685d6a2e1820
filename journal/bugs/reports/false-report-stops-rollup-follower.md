# One false report permanently stops the example rollup's followers

- **Kind:** a follower ends at the same block in every run, although all blocks are certified.
- **Promise:** the example follower audits each block, so it trusts no guarantor (crates/client/examples/rollup/follower.rs). The builder guide offers it as the model of a rollup.
- **Trigger:** after two blocks, two of nine validators certify a report with the sequencer's authorizer hash, the ledger's code hash and the next height as its output. They do not use the sequencer's key. The sequencer then certifies three more blocks.

**Got:** in 2 of 2 runs, a follower exited with 1 after two blocks, and again after a restart. If the report names another builder, it applies all five.

**Cause:** `run_follower` keeps only the first report of each height, and `fetch_state` returns a failed audit as an error. It should drop that report and take the next one of the height.

**Elsewhere, by the code:** an unaudited report with a far height ends it with "block N has expired or was never certified". A block that the sequencer submits again after a `ReportMismatch` is never reached either.
