# Sample Prometheus alert rules, for JAM's slot and epoch lengths and a scrape job named coreguard.
groups:
  - name: coreguard
    rules:
      - alert: CoreguardDown
        expr: up{job="coreguard"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The validator does not answer scrapes. Check its service and its log.
      - alert: CoreguardNotReady
        expr: coreguard_ready == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The validator cannot do its duties. GET /ready gives the reason.
      - alert: CoreguardQuorumAtRisk
        expr: coreguard_connected_validators + 1 < (coreguard_validators + coreguard_quorum_validators) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than half of the margin above the quorum is gone. Run coreguard status.
      - alert: CoreguardLedgerHalted
        expr: coreguard_ledger_halted == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: This validator gets no new block, so it deletes nothing and takes no new schedule record. Run coreguard status.
      - alert: CoreguardLedgerForked
        expr: coreguard_ledger_conflict_height > 0
        labels: { severity: critical }
        annotations:
          summary: A quorum has signed a block that conflicts with this validator's ledger. See "A fork of the ledger" in the operator guide.
      - alert: CoreguardSlotsNotClosing
        expr: coreguard_ledger_open_slots > 600 and coreguard_ledger_halted == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Blocks arrive, but an anchor slot has been open for two hours. That is normal only after an upgrade from 0.3.0.
      - alert: CoreguardScheduleEnding
        # A validator whose clock is ahead is syncing, and its remaining time is wrong.
        expr: coreguard_schedule_remaining_seconds < 3600 and coreguard_syncing == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Validators stop signing in less than an hour. Check the network's authority.
      - alert: CoreguardLateGuarantees
        expr: rate(coreguard_late_guarantees_total[10m]) / rate(coreguard_guarantees_total[10m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over 10% of guarantees arrive after their anchor slot. Select a late cell on the dashboard.
      - alert: CoreguardPackagesFailing
        expr: sum without (reason) (rate(coreguard_package_failures_total[10m])) / rate(coreguard_packages_total[10m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over 10% of packages fail on this guarantor. The reason label says why.
      - alert: CoreguardConflictingReport
        expr: coreguard_package_failures_total{reason="ConflictingReport"} > 0
        labels: { severity: critical }
        annotations:
          summary: Refine gave two reports for one package. Check the programs and the hardware, then restart.
      - alert: CoreguardOverloaded
        expr: avg_over_time(coreguard_overloaded[10m]) > 0.1
        labels: { severity: warning }
        annotations:
          summary: The validator sheds load over 10% of the time. Check its CPU time and its disk's latency.
      - alert: CoreguardWritesFailing
        expr: coreguard_disk_failing == 1 or increase(coreguard_failed_writes_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: Writes to the data directory fail, so shards are not assured. Check the disk and its free space.
      - alert: CoreguardDiskAlmostFull
        expr: coreguard_disk_available_bytes / coreguard_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Less than 10% of the data file system is free. A validator with a full disk assures nothing.
      - alert: CoreguardDiskFilling
        expr: predict_linear(coreguard_disk_available_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: At the current rate, the data file system is full within a day.
      - alert: CoreguardDamagedRecords
        expr: coreguard_store_damaged_records > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Damaged records are not being repaired. Check the disk.
      - alert: CoreguardFewHolders
        expr: coreguard_fewest_holders < coreguard_quorum_validators
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A package has fewer reachable holders than a quorum. Stop maintenance, and run coreguard status.
      - alert: CoreguardDataAtRisk
        expr: coreguard_fewest_holders < (coreguard_quorum_validators + coreguard_recovery_threshold) / 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A package has lost over half of its margin of holders. Start stopped validators, and bring old disks back.
      - alert: CoreguardRepairSlow
        expr: coreguard_repair_remaining_seconds > 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At the current rate, this validator lacks shards for over an hour more. Consider a higher repair_mbit.
      - alert: CoreguardRepairStalled
        expr: (coreguard_missing_shards > 0 or coreguard_unsynced_slots > 0) unless coreguard_repair_remaining_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: This validator is incomplete, and has restored no shard for an hour. Run coreguard status.
      - alert: CoreguardTicketsFailing
        expr: increase(coreguard_failed_tickets_total[2h]) > 0
        labels: { severity: warning }
        annotations:
          summary: An own ticket was not delivered. The method coreguard_tickets gives the reason.
