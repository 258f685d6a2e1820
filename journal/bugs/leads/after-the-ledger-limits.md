# Leads of the testers around the fixes of the ledger's limits and of the clients

Each independent tester listed what it had read or seen once. The host was saturated, so no timing is evidence.

## The core

The host had a load of 100 to 170 and about a third of steal time, so no timing is evidence.

### Seen, without a test
- After a refill, `fetch --segments-root` returns the oldest of 41 packages with that root (`Store::find_newest` reads the 32 last appended rows). Just after those expired, two reads took 6 s each, and then gave the newest (`scratch/root.py`). No read failed.
- During a halt, `verify` prints `is_expired: true` for a package that the ledger retains and `fetch` returns (`scratch/halt.py 9 bare,short`).

### Read only
- `find_retained_guarantees` (`guarantor/bundle/parents.rs`) gives `Expired` for a root of which only an expired copy is stored. `Search::look_up` waits for a parent in flight only after `UnknownRoot`, so a pipelined child of a slow parent that repeats an expired root should be refused.
- A gateway's get of version 0 takes its data from any exporter and its certification from any other, also an expired one (`content_reader.rs`).
- `find_durable_guarantee` tries only the four guarantees of a lookup, so four later uncertified packages of a root can hide an undecided one with a receipt.
- A repairer answers a merged batch only when its whole download ends. One unrecoverable target, with R silent holders, delays the others by up to 30 s, which exceeds `REPAIR_SERVICE_TIMEOUT`.

### Not tried
Lying repairers, holders or leaders; power loss; over 192 validators (common statements); release 0.3.0; two reports of one package above 80 validators; files, gateway, EVM, archive and PVM.

### What held
`scratch/` has the changed load and checker. They add random releases at each start, three regions, damaged or lost files, many full disks, and a probe of the shards of each validator that calls itself whole. No metric shows whether shard claims were active.

| Run | Validators | Setup | Receipts |
|---|---|---|---|
| 201 | 9 | Regions, no cache, all ordinary faults | 206 |
| 202 | 6 | Mixed releases, retention of 50, a replacement | 914 |
| 203 | 9 | Damaged and lost files, wipes, full disks | 319 |
| 204 | 12 | Mixed, relays, retention of 30, replacements, wrong clocks | 199 |
| 205, 206 | 9, 6 | A third or more of the disks full for 18 to 30 s; 206 mixed | 662, 501 |
| 207 | 12 | Regions, three validators down throughout | 468 |
| 208 | 9 | Mixed, tickets, CLI and RPC followers | 498 |
| 209 | 84 | Mixed, imports by hash, kills, pauses, cuts, wipes | 99 |

The only alarms were a bug of the load script (202), one `list` with too few synced validators (203, not traced), and `/ready` of overloaded validators (209).

`thirds.py` at 84 mixed validators certified packages with a bare quorum, and then lost another third, three times. All imports and reads succeeded, except one `list` just after a third had restarted. `halt.py` read with exactly a third down, also after restarts and the schedule's end. `idle.py` resumed final cursors on a core that was idle for over two retention periods.

## Clients and connectors

All 22 tests failed in both of their runs on 6e374812, and every control passed. With `-n 6` they take about 5 minutes.

### Seen, without a test

- **`list` failed for up to 25 s after an outage had ended**, with "0 synced validators sent a listing", also on validators that had not restarted. It showed in both runs of `record/load.py` (seeds 7301 and 7302), whose validators logged CPU overload. Four trials with a light load had no failure after the first second. Repeat it with load on idle CPUs (`custody/progress.rs`, `absent_slots`).
- `archive` still exits if its store fails at its start (`ArchiveWriter::open`).
- CR or LF in `AWS_ACCESS_KEY_ID`, `AWS_REGION`, `AWS_SESSION_TOKEN` or `AWS_ENDPOINT_URL` still gives an error that names no variable. In the secret key it gives an error of the store.

### Read only

- **A late put of a dead writer can replace a complete event record by one without its guarantee** (`copy_events`), while the progress says complete. It needs a failed lookup in that writer. It is the lead of `connectors/LEADS.md`, and the code is unchanged.
- `evm deploy` and `evm feed --once` wait without a log line or timeout if the ledger halts at a change of voters (`wait_for_evm_voters`).
- A directory store on a hung mount blocks a put for ever, and then one SIGTERM may not end the process (`Cleanup`).
- An empty cursor file still restarts at the oldest retained slot in silence.
- After a failed `fdatasync`, a shorter journal line overwrites a longer complete one, whose rest makes the journal invalid for good (`JournalFile::append`).
- A read-only gateway fetches no schedule record while idle, so it may lose the network after many replacements.
- Python's `wait_for(anext(follower), t)` may never progress if `t` is below one poll's duration.

### What held

- My own load and checker (`scratch/`), two runs with 6 validators and a retention of 60 slots. Validators were killed, paused and cut off, and in the second run replaced. Two writers and two followers were killed. The S3 mock gave errors, resets, delays and lost acknowledgements. All 208 confirmed puts read back through the archive, 182 often-killed `submit` works had no duplicate, and live and late followers agreed on 405 packages.
- `record/load.py` with 9 validators (554 receipts, 4,664 followed items): no alarm but the listings above. Its run with 6 validators is void apart from those, since its clients need three cores.
- Twelve resumptions after `ProgramFailed`, with journaled descendants, skipping the block or importing its zeros.
- `fetch --segments-root` with a certified and an expired package of one root, in both orders.
- Archives with seven values of `--from-slot` on a core whose events were deleted, and their followers.

### Not tried

JSON-RPC beyond `record/load.py`, and `verify`, were only read. No real Nitro, `op-node` or AWS, and no Rust example.

## The operator's tools

### Seen
- One upgrade run certified two packages for which no client recorded a receipt (`loaded_upgrade_in_batches.md`). It did not repeat in 41 further batches.
- A leader of 0.4.0 ignores a `StatelessContribution`. With four validators of 0.4.0 and two new ones that had no room for the state, the ledger halted until they got space and were rolled back. The journal knows this, and that 0.4.0 ignores the vote log. The changelog says neither, and has no section on a rollback to 0.4.0.
- With three of six validators without room for the state, three blocks took 27 s after a restart of all. Such validators still get turns as leader, and propose nothing.
- After the schedule's end, `status` still gives `has_quorum` true and no `cores_without_pair`.
- A read-only disk logs EINVAL and ENOENT instead of EROFS (inferred from one random run).

### Only read
- Both releases report the version 0.4.0, so `versions` cannot show who is upgraded until the version is raised.
- `extend_file` and `reserve_space` (`checkpoint_log.rs`) check only the length. A backup restored by `rsync -S` or `tar -S` has no reserve, so a full disk should stop its votes.
- An error of `open` on a ledger file is never discarded, unlike one of `read`.
- In a halt, all slots of a restarted validator are incomplete, so `fewest_holders` samples only the oldest page.
- `defer_rollups`: see "Elsewhere" in `deferred_rollup_splits_key_change.md`.

### What held
- Four random sequences on six validators under light load (3,567 receipts), one with mixed releases and a retention of 160 slots. They had kills, pauses, partitions, empty disks, live backups, full and read-only disks, damaged, old and lost files, replacements, rotations, ended schedules and recoveries, also on full disks. After each step the network tolerated one more stop. Followers of both releases had one order and every receipt. The retained packages were read from two disjoint sets of R validators.
- Validators without room for the state: restarts of all, `network recover`, and a restore of their backups.
- Tickets in six epochs of a rolling upgrade: each delivered ticket was in every pool.
- Twelve extreme settings of `config.toml`; validators and the CLI as a non-root user with pipes (without a PVM program); `status` with one to six validators up.

Not tried: power loss, lying validators, wrong clocks, real Prometheus rules, more than twelve validators.

## The fixes of chains and the gateway
- A resumed chain adds the core of an old package that is refused as `Oversize` or `Unauthorized` to `refusing_cores`, although the present roster may admit the block.
- `select_admitting` moves a small block to the only core that admits a later large one, even if that core is down.
- A guarantor that was cut off gets its announcements in a burst, and may then rate-limit an honest builder. One that arrives after a rotation can be charged to the next.
- JSON-RPC children of a missing parent hold submission permits for up to 90 s.
- The feeder, the archive's fault paths, RPC and the merged binary were not run.


## The fixes of the ledger
- By reading: exactly a third of the known roster, with a retired authority key, can now mislead a validator that has a head. `journal/roster-proofs.md` admits it; `docs/guarantees.md:45` still says that only a bootstrap peer can.
- By reading: a statement has one `sealed_end`. A core with over 16,384 settled entries now lags too, so it cannot close while another core is stuck at an earlier slot.
- By reading: `certified.rs` forgets absent guarantees before `complete_start` after one attempt. Transient refusals during a refill may leave intact packages uncopied until the sweep.
- Unexplained, 1 of 3 runs with validators of 0.4.0: after a recovery of four of six keys, neither client fetched an earlier package (`scratch/rec-old.log`). A survivor may have lacked its shard.
- Not run: the 2^20 bounds, closures of over 32,768 entries, forged records, clock jumps, forks, rollbacks to 0.3.0, slow links, full event buffers, and the bounded state's last changes.
`scratch/` has the exploratory tests and logs.

## The fixes of followers, reads and files
- By reading: a Python `Journal` opened before a daemonizing fork has /dev/null in the child, so appends fail and `remove_file` silently removes nothing.
- Not run: the authority's wait for a quota (read only), the 150 s batch deadline, WebSocket batches, fork locks, followers at the start of retention or on an archive.
