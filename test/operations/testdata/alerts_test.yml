rule_files: [../../../deploy/alerts.yml]
tests:
  - name: The failed region is named although each target has a region label.
    interval: 1m
    input_series:
      - {series: 'sunkv_region_live{region="a", exported_region="a", peer_region="a"}', values: 1x5}
      - {series: 'sunkv_region_live{region="a", exported_region="b", peer_region="b"}', values: 1x5}
      - {series: 'sunkv_region_live{region="a", exported_region="c", peer_region="c"}', values: 0x5}
      - {series: 'sunkv_region_live{region="b", exported_region="c", peer_region="c"}', values: 0x5}
      - {series: 'sunkv_region_live{region="c", exported_region="c", peer_region="c"}', values: 1x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: SunkvRegionDown
        exp_alerts:
          - exp_labels: {peer_region: c, severity: critical}
            exp_annotations: {summary: Most nodes cannot reach c. A second failed region would stop shards.}

  - name: Alerts fire for lasting conditions, and not for a single sample.
    interval: 1m
    input_series:
      - {series: 'sunkv_catalog_shards{instance="a"}', values: 17x50}
      - {series: 'sunkv_catalog_shards{instance="b"}', values: 17x50}
      - {series: 'sunkv_catalog_leaders{instance="a"}', values: 9x50}
      - {series: 'sunkv_catalog_leaders{instance="b"}', values: 8 7 8 0x47}
      - {series: 'sunkv_leaderless_replicas{instance="a"}', values: 0 1 0 1x47}
      - {series: 'sunkv_joining_nodes{instance="a"}', values: 0 1 0 1x47}
      - {series: 'sunkv_warning{instance="a", code="shards_unreachable"}', values: 0 1 0 1x47}
      - {series: 'sunkv_warning{instance="a", code="names_reserved"}', values: 0 1 0 1x47}
      - {series: 'sunkv_warning{instance="a", code="disk_filling"}', values: 0 1 0 1x47}
      - {series: 'sunkv_warning{instance="b", code="disk_full"}', values: 0 1 0 1x47}
      # The blocked shard changes its leader shortly before the evaluation.
      - {series: 'sunkv_warning{instance="a", code="pin_blocked"}', values: 1x43 0x6}
      - {series: 'sunkv_warning{instance="b", code="pin_blocked"}', values: 0x43 1x6}
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 45m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="SunkvCatalogWithoutQuorum"}', value: 1}
          - {labels: '{alertname="SunkvShardsWithoutLeader"}', value: 1}
          - {labels: '{alertname="SunkvNodeNotAdmitted"}', value: 1}
          - {labels: '{alertname="SunkvShardsUnavailable"}', value: 1}
          - {labels: '{alertname="SunkvRestoreUnfinished"}', value: 1}
          - {labels: '{alertname="SunkvDiskFilling"}', value: 1}
          - {labels: '{alertname="SunkvNodeAtLimit"}', value: 1}
          - {labels: '{alertname="SunkvOperationBlocked"}', value: 1}

  - name: The share of slow reads covers all causes.
    interval: 1m
    input_series:
      - {series: 'sunkv_read_seconds_bucket{cause="local", le="0.01"}', values: 0+100x60}
      - {series: 'sunkv_read_seconds_count{cause="local"}', values: 0+100x60}
      - {series: 'sunkv_read_seconds_bucket{cause="remote", le="0.01"}', values: 0x60}
      - {series: 'sunkv_read_seconds_count{cause="remote"}', values: 0+4x30 130+10x29}
    alert_rule_test:
      - {eval_time: 29m, alertname: SunkvReadsSlow, exp_alerts: []}
      - eval_time: 55m
        alertname: SunkvReadsSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: More than 5% of reads fail or take over 10 ms. See the label cause of sunkv_read_seconds.}

  - name: Only the coordinator has an age, and a backup is overdue only with a schedule.
    interval: 1m
    input_series:
      - {series: 'sunkv_backup_age_seconds{instance="a"}', values: NaN+0x60}
      - {series: 'sunkv_backup_age_seconds{instance="b"}', values: 0+60x60}
      - {series: 'sunkv_backup_interval_seconds{instance="b"}', values: 0x30 600x30}
      - {series: 'sunkv_backup_failed{instance="b"}', values: 0x30 1x30}
      - {series: 'sunkv_backup_schedule_warning{instance="b"}', values: 0x30 1x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="SunkvBackupFailed"}', value: 1}
          - {labels: '{alertname="SunkvBackupOverdue"}', value: 1}
          - {labels: '{alertname="SunkvBackupScheduleUnconfirmed"}', value: 1}
