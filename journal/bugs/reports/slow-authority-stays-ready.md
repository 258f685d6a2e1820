# An authority whose clock is set back stays ready while the schedule ends

**Promise.** The authority follows the network's time if its clock is behind, and otherwise logs why it signs nothing (the outage runbook in `docs/operator-guide.md`). Its `/ready` fails if it cannot publish records (`deploy/authority-alerts.yml`).

**Trigger.** All six validators are replaced, and stop once they are in `replaced_may_stop`. The clock of the running authority, which has no `--bootstrap-peer`, is then set back to before those replacements.

**Seen.** It signs no further record, and the schedule ends. Its `/ready` is still 200 after 70 s. Without the replacements, it follows the network's time and the script passes.

**Cause.** `Authority::follow_state` in `crates/client/src/authority/mod.rs` calls `sync_clock`, which asks only the validators of the local clock's epoch and the bootstrap peers. By that clock no record is due, so `advance_or_repeat` returns before `sync_clock_with_answers`, which would ask the current validators. The fix of `authority/test_offset_stops_restarted_authority.py` covers only the first round after a start.
