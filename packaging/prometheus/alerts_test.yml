# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a manager's alerts outlive it
    interval: 1m
    input_series:
      - {series: truckee_manager_roster_serial, values: 1x10 stale}
      - {series: truckee_manager_can_lose_two_racks, values: 0x10 stale}
      - {series: truckee_manager_unwritable_files, values: 3x10 stale}
      - {series: truckee_manager_quarantined_servers, values: 1x10 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="TruckeeNoManager"}', value: 1}
          - {labels: '{alertname="TruckeeCannotLoseTwoRacks"}', value: 1}
          - {labels: '{alertname="TruckeeUnwritableFiles"}', value: 1}
          - {labels: '{alertname="TruckeeQuarantinedServers"}', value: 1}

  - name: a running manager overrides the last value of a dead one
    interval: 1m
    input_series:
      - {series: 'truckee_manager_can_lose_two_racks{instance="a"}', values: 0x10 stale}
      - {series: 'truckee_manager_can_lose_two_racks{instance="b"}', values: 1x60}
      - {series: 'truckee_manager_roster_serial{instance="b"}', values: 1x60}
      - {series: 'truckee_manager_scan_age_seconds{instance="b"}', values: 30x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 60m, exp_samples: []}

  - name: a manager that no longer scans is reported
    interval: 1m
    input_series:
      - {series: truckee_manager_roster_serial, values: 1x130}
      - {series: truckee_manager_scan_age_seconds, values: 0+60x130}
    promql_expr_test:
      - expr: *firing
        eval_time: 130m
        exp_samples: [{labels: '{alertname="TruckeeScanStale"}', value: 1}]

  - name: snapshots raise alerts only once they are overdue and the grid fills
    interval: 1m
    input_series:
      - {series: truckee_manager_roster_serial, values: 1x80}
      - {series: 'truckee_manager_snapshot_due_timestamp_seconds{instance="a"}', values: 3600x80}
      - {series: 'truckee_manager_snapshot_due_timestamp_seconds{instance="b"}', values: NaN+0x80}
      - {series: truckee_manager_retained_bytes, values: 40x80}
      - {series: truckee_server_free_bytes, values: 30x59 20x20}
      - {series: truckee_server_capacity_bytes, values: 100x80}
    promql_expr_test:
      - {expr: *firing, eval_time: 60m, exp_samples: []}
      - expr: *firing
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="TruckeeSnapshotOverdue"}', value: 1}
          - {labels: '{alertname="TruckeeHistoryFillsGrid"}', value: 1}

  - name: the servers' alerts need no manager
    interval: 1m
    input_series:
      - {series: 'truckee_server_roster_serial{instance="a"}', values: 1x10 stale}
      - {series: 'truckee_server_roster_serial{instance="b"}', values: 1x60}
      - {series: truckee_server_checkpoint_failing, values: 1x60}
      - {series: truckee_server_stalled_shares, values: 2x60}
      - {series: truckee_server_rollbacks_total, values: _x30 1x30}
      - {series: truckee_server_waiting_shares, values: 4x60}
      - {series: truckee_server_unrecoverable_versions, values: 1x60}
      - {series: truckee_server_forked_files, values: 1x60}
      - {series: truckee_server_free_bytes, values: 10x60}
      - {series: truckee_server_capacity_bytes, values: 100x60}
      - {series: truckee_server_damaged_ranges_total, values: 0x30 1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="TruckeeNoManager"}', value: 1}
          - {labels: '{alertname="TruckeeServerDown"}', value: 1}
          - {labels: '{alertname="TruckeeCheckpointFailing"}', value: 1}
          - {labels: '{alertname="TruckeeCatchUpStalled"}', value: 1}
          - {labels: '{alertname="TruckeeDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="TruckeeDamagedData"}', value: 1}
          - {labels: '{alertname="TruckeeDiskRolledBack"}', value: 1}
          - {labels: '{alertname="TruckeeSharesWaiting"}', value: 1}
          - {labels: '{alertname="TruckeeUnrecoverableVersions"}', value: 1}
          - {labels: '{alertname="TruckeeForkedFiles"}', value: 1}

  # Counters restart with the process, so both processes of each instance report 1.
  - name: an event after a restart fires although the previous process had the same count
    interval: 1m
    input_series:
      - {series: truckee_manager_roster_serial, values: 1x3100}
      - {series: 'truckee_server_uptime_seconds{instance="a"}', values: &restart 0+60x1499 0+60x1600}
      - {series: 'truckee_server_rollbacks_total{instance="a"}', values: 1x3100}
      - {series: 'truckee_server_damaged_ranges_total{instance="a"}', values: 1x3100}
      - {series: 'truckee_server_uptime_seconds{instance="b"}', values: *restart}
      - {series: 'truckee_server_failed_checksums_total{instance="b"}', values: 1x3100}
    promql_expr_test:
      - {expr: *firing, eval_time: 1490m, exp_samples: []}
      - expr: *firing
        eval_time: 1510m
        exp_samples:
          - {labels: '{alertname="TruckeeDiskRolledBack"}', value: 1}
          - {labels: '{alertname="TruckeeDamagedData"}', value: 2}
      - {expr: *firing, eval_time: 1570m, exp_samples: [{labels: '{alertname="TruckeeDamagedData"}', value: 2}]}
      - {expr: *firing, eval_time: 2950m, exp_samples: []}

  - name: an event in an old process fires, also after a restart, and a restart alone does not
    interval: 1m
    input_series:
      - {series: truckee_manager_roster_serial, values: 1x120}
      - {series: 'truckee_server_uptime_seconds{instance="a"}', values: &late_restart 100000+60x29 0+60x90}
      - {series: 'truckee_server_rollbacks_total{instance="a"}', values: &event 0x9 1x19 0x90}
      - {series: 'truckee_server_failed_checksums_total{instance="a"}', values: *event}
      - {series: 'truckee_server_uptime_seconds{instance="b"}', values: *late_restart}
      - {series: 'truckee_server_rollbacks_total{instance="b"}', values: &old_event 1x29 0x90}
      - {series: 'truckee_server_damaged_ranges_total{instance="b"}', values: *old_event}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 20m
        exp_samples: &both_alerts
          - {labels: '{alertname="TruckeeDiskRolledBack"}', value: 1}
          - {labels: '{alertname="TruckeeDamagedData"}', value: 1}
      - {expr: *firing, eval_time: 60m, exp_samples: *both_alerts}
      - {expr: *firing, eval_time: 80m, exp_samples: [{labels: '{alertname="TruckeeDamagedData"}', value: 1}]}
