# Prometheus rules for one Truckee grid.
groups:
  - name: truckee-manager
    rules:
      - alert: TruckeeNoManager
        expr: absent(truckee_manager_roster_serial)
        for: 2m
        annotations:
          summary: No manager answers, so nothing is scanned or repaired
          runbook: docs/runbook.md#dead-manager
      - alert: TruckeeScanStale
        expr: truckee_manager_scan_age_seconds unless truckee_manager_scan_age_seconds < 3600
        for: 1h
        annotations:
          summary: A manager has not finished a scan for over an hour
          runbook: docs/runbook.md#dead-manager
      # While no manager answers, the next three keep the last known value for a day.
      - alert: TruckeeCannotLoseTwoRacks
        expr: >-
          truckee_manager_can_lose_two_racks == 0
          or (last_over_time(truckee_manager_can_lose_two_racks[1d]) == 0
              and on() absent(truckee_manager_roster_serial))
        for: 5m
        annotations:
          summary: Some file would be unreadable or unwritable after two racks fail
          runbook: docs/runbook.md#dead-server
      - alert: TruckeeUnwritableFiles
        expr: >-
          truckee_manager_unwritable_files > 0
          or (last_over_time(truckee_manager_unwritable_files[1d]) > 0
              and on() absent(truckee_manager_roster_serial))
        for: 2m
        annotations:
          summary: Some files cannot be written now
          runbook: docs/runbook.md#lost-servers-and-recovery
      - alert: TruckeeQuarantinedServers
        expr: >-
          truckee_manager_quarantined_servers > 0
          or (last_over_time(truckee_manager_quarantined_servers[1d]) > 0
              and on() absent(truckee_manager_roster_serial))
        annotations:
          summary: A server has dropped or altered data
          runbook: docs/runbook.md#lying-server
      - alert: TruckeeSnapshotOverdue
        expr: truckee_manager_snapshot_due_timestamp_seconds < time()
        for: 15m
        annotations:
          summary: The managers have not created a scheduled snapshot
          runbook: docs/runbook.md#overdue-snapshot
      - alert: TruckeeHistoryFillsGrid
        expr: >-
          max(truckee_manager_retained_bytes) > sum(truckee_server_free_bytes)
          and sum(truckee_server_free_bytes) / sum(truckee_server_capacity_bytes) < 0.25
        for: 15m
        annotations:
          summary: Under 25% of the grid is free, and snapshots and versions hold more than that
          runbook: docs/runbook.md#full-disk
  - name: truckee-server
    rules:
      - alert: TruckeeServerDown
        expr: last_over_time(truckee_server_roster_serial[1d]) unless truckee_server_roster_serial
        for: 10m
        annotations:
          summary: A server has stopped serving its metrics
          runbook: docs/runbook.md#dead-server
      - alert: TruckeeDiskHung
        expr: truckee_server_disk_hung == 1
        for: 1m
        annotations:
          summary: A server's disk completes no write
          runbook: docs/runbook.md#failing-or-behind-server
      - alert: TruckeeCheckpointFailing
        expr: truckee_server_checkpoint_failing == 1
        for: 1m
        annotations:
          summary: A server cannot checkpoint, so its log fills
          runbook: docs/runbook.md#failing-or-behind-server
      - alert: TruckeeCatchUpStalled
        expr: truckee_server_stalled_shares > 0
        for: 5m
        annotations:
          summary: A server cannot catch up on missed writes
          runbook: docs/runbook.md#failing-or-behind-server
      - alert: TruckeeDiskNearlyFull
        expr: truckee_server_free_bytes / truckee_server_capacity_bytes < 0.15
        for: 5m
        annotations:
          summary: A server has under 15% of its capacity free
          runbook: docs/runbook.md#full-disk
      # `increase` misses what a process counts before its first scrape, unless that differs from the previous process's
      # count. So the next two also fire for any count of a process that is younger than their range.
      - alert: TruckeeDamagedData
        expr: >-
          increase(truckee_server_damaged_ranges_total[1d]) > 0
          or increase(truckee_server_failed_checksums_total[1d]) > 0
          or ((truckee_server_damaged_ranges_total > 0 or truckee_server_failed_checksums_total > 0)
              unless truckee_server_uptime_seconds >= 86400)
        annotations:
          summary: A server has found damaged data on its disk
          runbook: docs/runbook.md#wiped-or-failing-disk
      - alert: TruckeeDiskRolledBack
        expr: >-
          increase(truckee_server_rollbacks_total[1h]) > 0
          or (truckee_server_rollbacks_total > 0 unless truckee_server_uptime_seconds >= 3600)
        annotations:
          summary: A server has found its disk rolled back or replaced within the last hour
          runbook: docs/runbook.md#rolled-back-or-waiting-server
      - alert: TruckeeSharesWaiting
        expr: truckee_server_waiting_shares > 0
        for: 5m
        annotations:
          summary: A restarted server lacks the peers to sync some of its shares
          runbook: docs/runbook.md#rolled-back-or-waiting-server
      - alert: TruckeeUnrecoverableVersions
        expr: truckee_server_unrecoverable_versions > 0 or truckee_manager_unrecoverable_versions > 0
        for: 5m
        annotations:
          summary: Too few intact copies of a retained version are left
          runbook: docs/runbook.md#unrecoverable-version
      - alert: TruckeeForkedFiles
        expr: truckee_server_forked_files > 0
        annotations:
          summary: A file has two histories
          runbook: docs/runbook.md#forked-file
