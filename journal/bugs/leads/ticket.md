# Ticket leads that did not reproduce

All runs used unchanged processes of 5c6e8ca. The reproduced bugs are in `checks/system/` (`test_brief_full_disk_drops_tickets`, `test_catch_up_ends_in_partition`, `test_clock_step_cancels_lottery`, `test_clock_step_fails_tickets`, `test_command_ignores_network_time`, `test_delayed_time_poll_admits_old_anchor`, `test_delivered_omits_reachable_validator`, `test_fast_clock_at_start_stops_tickets`, `test_fast_peer_cancels_successor_tickets`, `test_lost_disk_hides_failed_ticket`, `test_outcome_changes_after_restart`, `test_outgoing_validator_cannot_catch_up`, `test_paused_sender_reports_no_quorum`, `test_restart_on_full_disk_hides_tickets`).

| Lead | Test | Result |
|---|---|---|
| A successor makes no tickets | A plain replacement | It made both. The bug needs a peer's fast clock. |
| Starved CPUs give a false `Delivered` | `tickets-starved` with 48 validators, one CPU and 1 s slots | All 96 tickets were reported as failed. The testbed counts a failure without a fault as a violation. |
| A late partition gives a false `Delivered` | The same, with 4 validators cut off until 2.5 s before the window's end | On one CPU, all 96 failed. On three: `pass invariant 4: tickets: 0 violations in 4704 items` |
| `SenderDown` is not counted after a restart | All 6 validators down until 1 s and 160 s after the window | Each counted 2 failures |
| An empty disk is refilled too late | A restart at 91% of the window | The pool was complete in time |
| `tickets --key` disturbs a validator or misses a moved one | 558 calls during a lottery, and invalid epochs by CLI and RPC | No call or submitted ticket failed, and invalid epochs were refused |
| A guarantor signs two reports | The trigger of `delayed_time_poll_admits_old_anchor` on two guarantors, and a parent with two roots, the first on 4 of 12 validators | The second submission was refused as `Disputed`, probably because repair had spread the first root. A first report that only the colluders hold was not tried. |
