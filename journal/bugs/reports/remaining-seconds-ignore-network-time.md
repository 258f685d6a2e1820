# `schedule_remaining_seconds` is not 0 when signing stops

**Kind:** wrong answer. **Promise:** "Signing stops when it reaches 0" (docs/monitoring.md), and `CoreguardScheduleEnding` fires an hour before (deploy/alerts.yml).

**Trigger:** all clocks are two hours ahead and are corrected, so the network keeps that offset. The authority then stops.

**Expected:** the metric is 0 when `/ready` says that no record covers the epoch.

**Got:** 7,199, which is above the alert's threshold.

**Repeats:** 2 of 2. The control, with correct clocks, passes.

**Cause:** the metric subtracts the wall clock and not the network's time (crates/rpc/src/monitor/metrics.rs:194).

**Elsewhere (read, not run):** the authority's `remaining_seconds` (crates/cli/src/authority_monitor.rs:50), and the times of the dashboard and of its events (crates/rpc/src/monitor/dashboard.rs:111, mod.rs:73).
