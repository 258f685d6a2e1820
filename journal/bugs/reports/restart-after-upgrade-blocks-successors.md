# After an upgrade and a restart, successors wait for each other and deny certified packages

- **Kind:** a wrong answer, without a liar or a lost disk. It came with "Fix inheritance, release and readiness of successors".
- **Promise:** `list` has `is_certified` if a quorum holds the shards (CLI-10). Validators may restart in any order, or all at once (OPS-1).
- **Trigger:** under 5c6e8ca, three of six validators were replaced, and each predecessor stopped once it was in `replaced_may_stop`. All validators stop for the upgrade. The successors and one other start, and the successors restart 30 s later. Then the last two start. With `--rollback`, there is no restart, but the successors ran the new binary before they took over under 5c6e8ca.

**Got:** all six are up and ready. After 45 s, `incomplete_validators` is `[0, 1, 2]`, and `list` says `is_certified: false`.

**Repeats:** two of two runs of each form. The control passed, and both forms passed on 2135ca9.

**Cause:** `get_former_holders` in crates/node/src/custody/release.rs waives a takeover of an earlier release by `unchecked_closed_end`. `Inheritance::load` sets that only if `unswept_start` is `Some(0)`, and it is not saved. The sweep ends with four validators, but the verification needs five. After the restart, each successor therefore gets three of the four verified statements that it needs. By the code, that lasts until an operator declares a released predecessor lost.
