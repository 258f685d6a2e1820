# Validators refuse every read that starts at a former boundary event

Two independent testers found it, one of the connectors (C7: a gateway's archive reads got 503) and one of the ledger (C8: an old cursor stalled in place of expiring).

**Cause.** A validator copies a core's last expired event into a newer file. That copy outlives the next events, which its proof needs. `answer_range` skipped to the last expired event only if the first one was missing, and otherwise refused.

**Fix.** It skips whenever it cannot prove the range. Clients of e94e9b63 accept that answer already, so only validators need the fix. Such a copy can also be provable alone, so an archive's writer asks for one event if the validators lack its batch.

**Tests.** `range_from_a_copy_of_a_former_boundary_starts_at_the_last_expired_event`, `archive/test_stale_boundary_event_blocks_archive_reads.py` and `follow/test_old_cursor_stalls_final_follower.py`. A simulation with pauses between packages passed without the fix, so it was dropped. The writer's fallback has no test of its own.
