# Wrong clocks at the first start after an upgrade from 0.1.0 or 6912f48 delete retained data

**Promise.** "Data expires when retention ends, and not before" (`docs/guarantees.md`), and "wrong clocks no longer delete retained data" (`CHANGELOG.md`).

**Trigger.** All validators of 6912f48 or e1ce96c stop with correct clocks. They start with this release while their clocks are 400 s ahead, and are corrected 15 slots later. Retention is 300 s. The earlier release never ran with a wrong clock.

**Seen.** All six validators have deleted a certified package 100 s into its retention, and `fetch` receives no shard. That happened in two of two runs from 6912f48, and in one from e1ce96c. The script passes from 5c6e8ca, and if the upgraded validators first run for 15 slots with correct clocks.

**Cause.** These releases saved no time floor, so `RetentionClock::load` in `crates/node/src/chain/retention.rs` creates only the mark at time zero. The second mark is then the first confirmed time, which contains the jump. No peer has a running time, so `confirm_upgrade` removes the first mark, and deletion follows the wrong clocks. For 0.2.0, the second mark is the saved floor. The directory's `state/settled-end` shows up to when the earlier release ran, and is not used.
