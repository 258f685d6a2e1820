# Load with liars, tickets, relays and common starts

An independent tester ran unchanged processes of dcc94f6. The nine finds are in `checks/system/` (`test_child_of_excluded_parent_never_ends`, `test_one_lying_proxy_withholds_ticket`, `test_recipient_learns_ticket_maker`, `test_refilled_sender_loses_outcome`, `test_rpc_omits_missing_validators`, `test_silent_relays_delay_every_core`, `test_slow_relay_refuses_first_package`, `test_slow_relay_stalls_refill`, `test_stalled_disk_withholds_outcome`).

## What held

Five recorded runs of 200 to 300 s had 9, 12 or 18 validators and three builders. They used an earlier load script and checker, with mock liars and a second, smaller checker. Three had relays, and four had up to a third lying. There were 146 faults: kills, pauses, cuts, wipes, old and full disks, common restarts and lies. Four had replacements. Four further cuts of the first run failed in the load script.

The record has 3,942 receipts, 26,208 reads, 1,412 listings and 21,376 followed packages. No certified data was lost or denied, no read was wrong, and no follower skipped a package. The record says nothing of quotas, the dashboard, upgrades or PVM limits.

| Also tried | Result |
|---|---|
| 22 lotteries of 9 validators, with two or all killed, paused or cut off, or two wiped | No false `Delivered`, changed outcome or lost pool |
| A common start of 60 validators, or 41 of them, on six CPUs or one | Ready within 7 s, and all packages were read |
| A common start of a bare quorum with round trips of 0.3 to 2 s | Ready after 2 to 25 s |
| Two dead relays of nine validators | Receipts within 1 s |

## Other alarms

- Listings showed second reports of a hash, all forged by the mocks.
- `follow` repeated 16 lines. The checker tied 15 to SIGKILL, and the other also followed one.
- Data was readable after retention, as documented.
- Two paused validators ended by SIGHUP when the shell that had started the run ended. That is probably the harness's fault.
- A replaced and released validator reported 368 `missing_shards`.
- Six tickets were dropped and counted as failed after a common start on two CPUs, 2 s before the on-time limit.

## Leads

1. Seen once: after a `ReportMismatch` by two colluding guarantors, the example sequencer exits again at every start, because its journal keeps that package.
2. The CLI may also get no outcome for a child of an excluded parent, if it resumes after the parent's guarantors have restarted.
3. Read only: at 1,023 validators with 340 liars, a row with four silent relays first may outlast `scatter_timeout` for a whole epoch.
4. Read only: a relay lengthens its batching interval by the delay that it measured as a guarantor. With slots of 12 s or more, that may sustain itself.
5. Read only: each retry of a failed job is charged to its rollup's quota again.
6. Read only: `get_session` holds its lock while it opens a pool, so a stalled disk may block `tickets` from the next epoch on.

Not tried: wrong clocks, power loss, and the default relays of 300 or more validators.
