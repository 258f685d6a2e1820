# Leads of the first testers after 0.4.0

Each independent tester listed what it had read or seen once, and what it had not tried.

## The core

`lying_leaders.py` is a mock leader whose blocks the unchanged validators make final. It follows the state, and aggregates their BLS votes. It leads only round 0, within the first epoch, and includes no statements.

### Possible data loss, not shown
A package that `lying_leaders_starve_certification` keeps pending is repaired only as a candidate (`custody/candidates.rs`). Candidates are polled 512 at a time by core and slot, invented ones included, and those beyond 65,536 are omitted. Meanwhile a refilled validator is not in `incomplete_validators`, so disks that are replaced one at a time by the guide should lose the package (REPAIR-1, REPAIR-2). `draft_invented_entries_block_repair.py` tries that. In its one complete run, the chosen package was decided before the first disk was replaced, for an untraced reason, and stayed readable. Choose a package that has stayed pending for 40 s instead, on idle CPUs.

### Seen, without a test
- **A validator that is one block behind can get a whole snapshot.** `encode_update` (`node/src/ledger/replies.rs`) finds the new head in the state before `publish_effects` has added its block to `recent_blocks`, which is after the log's sync. A mock that polled every 20 ms got 55 snapshots in 275 blocks, and one in total once it waited for the published head. A real peer then also runs `forget_scan`. Slow disks widen the interval (see C11, R1).
- **One refill under the flood did not complete within 120 s** (15 validators, 4 lying leaders). The host had a load of 300 and stalls of a minute, and other refills took 10 to 28 s. Not traced.
- **D4 showed again** in the load: a chain stayed stopped for 70 s after the authority's return.

### Read only
- `Candidates::overflow_start` is never cleared, so lying leaders (65,536 entries, or 16 full blocks) keep `complete_anchor_end` back until a restart or expiry, and `is_within_quota` is then true for every later position. K45 has no liar.
- `close_slots` evicts pending entries without an event. Followers keep them undecided, and get `ExpiredCursor` at the end of retention.
- A lying leader's `Suspects` can name correct voters. Each certificate then waits `SUSPECT_DELAY` while the liars are silent.
- A lying repairer that stays silent holds one of four `open_requests` permits for 12 s or more per request, and is never avoided.

### Not done
- Lying repairers and holders were only read: a false shard always gives `BadShard`, and the next repairer is asked. No mock of them ran.
- Lying leaders in later rounds, with locks, or across a replacement.
- Only one load ran (seed 101, 9 validators on two CPUs, `cache_mib = 0`, `block_ms = 300`): kills, pauses, cuts, splits, restarts of all, two old disks and a replacement, but no empty disk. It had 1,435 receipts, 3,922 reads and 10,476 followed items, and D4 was the checker's only alarm.

## Clients and connectors

### Seen once, without a test

- **A batch whose responses exceed 20 MiB** gets one error, -32011 with `id: null`, which docs/rpc.md does not list. The result of a `coreguard_submitAndWait` earlier in that batch is lost.
- **A subscription in a WebSocket batch is answered twice:** alone, and again in the batch's array.
- **C9 probably also shows over RPC.** `subscribeFinalPackages` with a `from_slot` older than two retention periods gave neither an item nor an error in 5 s, in 1 of 2 tries. All subscriptions of a validator share one client, which usually knows a head, so test C9's fix there too.
- **`ulimit -f` below 16 MiB kills `coreguard run`** with SIGXFSZ and no message. `SharedMemory::new` extends the memory file beyond `BUNDLE_OFFSET`, and every PVM caller shares that code.
- **A flood of short PVM packages delayed another rollup's first package** by up to 6.4 s with 2 s slots (4 of 22 missed a slot's duration). 18 validators shared four CPUs, so CORE-12's condition did not hold. Repeat it on idle CPUs.
- 24 concurrent RPC submissions of 12 MB took their validator to 1.2 GB, which includes its work as a guarantor.

### Read only

- A batch that the rate limit refuses gets one error with `id: null`, which a WebSocket client cannot match to its calls. With `max_calls_per_second` below 32, a batch of 16 may never be admitted.
- A batch's calls run in sequence. Over HTTP, two slow `submitAndWait` calls can exceed `REQUEST_TIMEOUT` (150 s), which closes the connection without any response.
- Each retry of the same bytes over RPC starts another submission of 90 s. Retries during one core's outage can fill the 256 submissions or 256 MiB of all rollups.
- `follow --audit` retries a PVM package that exceeds 60 s only on the auditor until it expires (`is_audit_retriable`), and prints nothing later meanwhile.
- Nitro's `recoverPayload` needs a permit of `--max-puts` (`handle_nitro`), so stuck puts refuse reads that `/get` still serves.
- A `subscribePackages` cursor has every finished position of the open slots. At 48 packages per slot that is about 65 KB per core in every item, where `MAX_FOLLOWED_CORES` assumes 2 KB.

### Not tried

`subscribeTickets`, `subscribeSyncStatus`, RPC from a non-loopback address, `cargo jam-build` and `examples/rollup/settle`. The EVM verifier and uploads of several parts were only read.

### What held

One run each, with 6 to 12 validators.

- 7,005 random PVM programs with inner machines, of which 6,957 ran on both backends, and 19 programs of extreme size or layout: equal results and gas. 37 edge cases against Gray Paper v0.8.0 differed only as `pvm_rejects_trailing_branch.md` says.
- 145 signals of eight kinds to workers of guarantors and of the client: all packages were certified as successful.
- PVM programs of 15 s and 25 s got receipts, also near a rotation.
- Two chains whose exports depend on the package hash, with guarantors killed and paused and 27 resumptions: each of 3,769 blocks imported its confirmed parent.
- 1,170 RPC receipts under kills, pauses and a replacement. Four subscribers that moved their cursors between validators had no duplicate or omission, and the same final order. No status or read was wrong.
- Subscriptions of both orders with idle cores over four retention periods; 1,792 concurrent status subscriptions; `subscribeGuarantees` announced all 1,500 packages after a partition.
- 1,493 reports with 48 KiB outputs through both followers, and one core's 747 through `list`; 100 of them at 2 Mbit/s.
- Maximum packages and reads over RPC, and 400 gateway puts, each read through `/get`, Nitro and `/proof`.

## The operator's tools

The scripts are in `scratch/`. After 15:05 the host had disk stalls and up to 44% steal time, so no run shows timing.

### Seen, without a test

- C10 needs no old backup: a validator that is only down during one `network recover` of 3 of 6 keys did not rejoin in 70 s (`rec.py down`, `rec.py backup`). In both runs the schedule, with 5 s epochs, then kept ending.
- On saturated CPUs, a validator took over 30 s to exit after SIGKILL (5 runs). Its idle-priority threads may be the cause. A restart would wait for the directory's lock.
- With 4 of 6 or 10 of 15 keys lost, a package that got its receipt just before the loss was absent from `list` or the final order after the recovery. That is outside the ledger's limits, but the guide's procedure does not warn of it.
- After a fork, validators follow the later `voter_epoch`, not "the longer branch": height 25 won against about 50 (`fork.py epoch`).
- One returning validator with the longer branch moved five others to it, and no `coreguard_ledger_conflict_height` was set (`fork.py long`, probably K9). In `fork.py recrot` it also reinstated a key rotation that the others' branch lacked.
- One `list` failed with "3 synced validators" on saturated CPUs, 50 s after two of six were restored (`inc.py wipe`).

### Only read

- The full-disk reserves (`checkpoint_log.rs`, `log.rs`) are checked by length only. A sparse restore (`rsync -S`) or a reflink copy leaves them unallocated.
- `Holders::limit_target` does not ask whether a first successor runs. With one of six validators down, its takeover halts the ledger.
- A successor that loses its disk after its predecessor's release has no `inherited` entries. If an earlier entry stays pending, `list_assurable` never answers its own successor.

### What held

- 105 validators under light load: 21 replacements with release; recovery of 35 and of 69 keys; the upgrade from 0.3.0, followed by 17 replacements (16 released when the run ended); two lotteries, one with 17 successors and 26 validators killed or paused. A third lottery was lost to a disk stall.
- Recovery at 6 validators: after rotations, moves and an empty disk; twice in a row; with a restart of all after the authority's block; with the lost validators returning.
- Forks with equal records, in both directions. Final followers got `LedgerFork`. No run produced conflicting records.
- Restores of all validators from before a rotation or a replacement. Incremental backups without deletion, also across a refill, and a backup copied over the current directory.

## The ledger's fixes

### By reading, not reproduced

- **A double vote after a rollback.** See "Elsewhere" in `rollback_drops_final_blocks.md`. `test_read_errors_erase_votes.py` has the harness.
- **Stale votes win.** `LedgerLog::restore_votes` replaces the state log's votes by the vote log's at an equal head. After upgrade, rollback and upgrade in one halt, those are older.
- **`LimitCORE=0` is gone from both units.** A rollback of only the binary to 0.4.0 dumps keys again. Keeping the line costs nothing.
- **The testbed as a user other than root** probably cannot read `/proc/PID/io` of a `coreguard` process any more, and `usage.rs` then reports 0 bytes written.
- **A ledger that keeps its parent's time counts as halted**, so `network recover` may be due while blocks are made.

### Seen once

- With 5 of 6 validators storing only votes, no block came for over 20 s although all ran, because their turns as leader fail with growing timeouts.
- A mixed run's chain stopped with "the local computation has not finished". The CPUs were saturated, and the Python client was 0.4.0's, so it may be one of the finds in `record/`.
- One run of `natural_trigger.py.txt` showed `ledger_halted` briefly, with no validator out of log space. The host was stalling then.

### What held

- A rolling upgrade, rollback and upgrade under load: all 102 receipts appeared once in the final order.
- 150 s of random faults on 9 validators, each start with a random release: 361 receipts, no conflict, no safety alarm. It drew only one full disk, and no wiped or old disk.
- Six existing tests of retired keys. A locked rotation with all validators killed between the two runs.
- Validators, `submit`, PVM workers, `fetch`, `follow --cursor` and direct I/O as user 65534.

### Not run

11c09cb9 was only read. Slow syncs, the schedule's end in a mixed network, a core dump as a user other than root, and power loss were not tried.

## The other fixes

### Not tested
- **Chains and Python (32929d2d, 5ce0b2e6).** No built extension had these changes, and compiling was not allowed. Read only. Try the documented resumption after `ProgramFailed` with a journal that has descendants of the failed block.
- Offers of receipts (c2c58e03), the first sync under load (d23e00bf), and hostile uploads: read or exercised only with honest clients.

### From reading
- `coreguard_receipt` and the status subscription may collect a false receipt while the same validator's report check is still running.
- RPC runs one refine for each `submitAndWait`, also for 32 replays of one expensive package, on the threads of the validator's own refines and outside admission (CORE-12, LIMIT-7). It needs an idle host to judge.
- If the last record fails two reads, `load_last_event` gives `None`, so the writer skips its fork check, and `check_last_batch` rewrites the last 48 records.
- Two failed reads of `packages/HASH` make the writer drop the second location of a disputed package.
- A default follower of a late archive starts at the anchor of the first archived *event*. A later event with an earlier anchor is archived but omitted.
- During an upgrade, restarted validators of the release still deny held shards, and the new `fetch --package` then refuses instead of printing `false`.

### Seen, within the documented cost
- One second of 403 for `events/` makes a running writer log and store a gap for intact packages, until the next `--verify`.
- While reads of `progress` fail but the probe works, the log calls it "damaged; restore it from another copy".

### Run without a find
- Two new writers and one of the release on one store, killed and paused, beside 19 runs of `--once` with and without `--verify`: 56 of 56 packages.
- Read errors (403, 503) for `cores/0/`, `events/` and `reports/`: no follower omitted a package.
- Alternating validators of both releases, MTU 1,500, clients of both, 32 packages up to 12.6 MB.
- A 40 MB file with two of three guarantors paused.
- RPC: four chains of 14 packages, also PVM and in reverse order; wrong extrinsics, also with a false report; resubmission after the parent's expiry.
- 180 Nitro recoveries with `--max-gets 1`.
- 27 crashes of 2 to 6 validators just after a receipt: `fetch --package` never refused.

## The last fixes, by reading
- `find_first_archived_slot` probes only a gap's last event for contents. If that one is undecided, dropped or another builder's, a false gap hides intact history. It should probe the last selected certification.
- `find_durable_guarantee` rebuilds a whole bundle outside `reserve_read`, and turns `Busy` into an unavailable report.
