# Example Prometheus alert rules. They expect the scrape job of docs/operations/monitoring.md.
groups:
  - name: sunkv
    rules:
      - alert: SunkvNodeDown
        expr: up{job="sunkv"} == 0 or sunkv_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or does not serve."}
      - alert: SunkvRegionDown
        expr: quantile by (peer_region) (0.5, sunkv_region_live) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Most nodes cannot reach {{ $labels.peer_region }}. A second failed region would stop shards."}
      - alert: SunkvShardsWithoutLeader
        expr: sunkv_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards on {{ $labels.instance }} have no leader, and refuse requests."}
      - alert: SunkvShardsUnavailable
        expr: max by (code) (sunkv_warning{code=~"shards_missing|shards_unreachable|disk_check_waiting|requests_timing_out|cluster_time_unknown"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Shards refuse requests. See {{ $labels.code }} in sunkv status."}
      - alert: SunkvCatalogWithoutQuorum
        expr: sum(sunkv_catalog_leaders) < max(sunkv_catalog_shards)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A part of the catalog has no leader, which stops creations and repairs."}
      - alert: SunkvOperationBlocked
        expr: max by (code) (sunkv_warning{code=~"voters_colocated|repair_blocked|drain_blocked|restriction_blocked|pin_blocked|removal_blocked|catalog_check_waiting|fork_check_waiting|copies_exceed_disk"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An operation cannot finish. See {{ $labels.code }} in sunkv status."}
      - alert: SunkvRestoreUnfinished
        expr: max by (code) (sunkv_warning{code=~"replicas_fenced|restore_unfinished|names_reserved"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Shards refuse requests until a restore or a recovery completes them."}
      - alert: SunkvNodeNotAdmitted
        expr: max(sunkv_joining_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A running node cannot join. See node_not_admitted in sunkv status."}
      - alert: SunkvShardsDegraded
        expr: sum(sunkv_degraded_shards) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards run on two voters. Take no other node out of service."}
      - alert: SunkvReplicasOrphaned
        expr: sunkv_orphaned_replicas > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} may hold the last copies of {{ $value }} shards. Keep its data directory."}
      - alert: SunkvCommandsFailing
        expr: sum(rate(sunkv_client_failures_total[5m])) / sum(rate(sunkv_client_commands_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 0.1% of commands fail."}
      - alert: SunkvReadsSlow
        expr: 1 - sum(rate(sunkv_read_seconds_bucket{le="0.01"}[5m])) / sum(rate(sunkv_read_seconds_count[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "More than 5% of reads fail or take over 10 ms. See the label cause of sunkv_read_seconds."}
      - alert: SunkvReplicasDiffer
        expr: sunkv_divergent_shards > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Replicas of {{ $value }} shards hold different records. sunkv status names one for sunkv shard check."}
      - alert: SunkvChecksumMismatch
        expr: increase(sunkv_checksum_mismatches_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found a damaged replica. Its log names the node: check that hardware."}
      - alert: SunkvReplicasArchived
        expr: sunkv_warning{code="replicas_archived"} == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps the records of a replica that differed or was replaced without a comparison. See replicas_archived in sunkv status."}
      - alert: SunkvReplicasUnverified
        expr: sunkv_warning{code="replicas_unverified"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has voters that no independent replica has confirmed. See replicas_unverified in sunkv status."}
      - alert: SunkvStagingLate
        expr: sum(sunkv_staging_late_shards) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} copies will finish after their users arrive, who will then read remotely."}
      - alert: SunkvLeasesExpiring
        expr: increase(sunkv_expired_promises_total[10m]) > 10
        labels: {severity: warning}
        annotations: {summary: "Heartbeats to {{ $labels.instance }} are late. Check its links, disk and CPU."}
      - alert: SunkvEventLoopSaturated
        expr: rate(sunkv_event_loop_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is near its write capacity. Add a node to its region."}
      - alert: SunkvDiskFilling
        expr: sunkv_warning{code="disk_filling"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has little free disk space. Its shards will soon refuse growth."}
      - alert: SunkvClockUnbounded
        expr: sunkv_warning{code="clock_unbounded"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses no clock error bound, so reads of hot keys wait. See clock_unbounded in sunkv status."}
      - alert: SunkvVMClockUnused
        expr: sunkv_warning{code="vmclock_unused"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} would not notice a restored snapshot. See vmclock_unused in sunkv status."}
      - alert: SunkvNodeAtLimit
        expr: sunkv_warning{code=~"disk_full|apply_stalled|replicas_stopped|version_incompatible|connections_exhausted|client_buffers_full"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses or delays requests. See {{ $labels.code }} in sunkv status."}
      - alert: SunkvBackupFailed
        expr: max(sunkv_backup_failed) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The last backup is not complete. See sunkv backup status."}
      - alert: SunkvBackupOverdue
        expr: max(sunkv_backup_age_seconds) > 2 * max(sunkv_backup_interval_seconds > 0)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The last complete backup is older than two intervals of the schedule. See sunkv backup status."}
      - alert: SunkvBackupScheduleUnconfirmed
        expr: max(sunkv_backup_schedule_warning) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "After a loss of data or a reboot of all voters, the schedule of backups is lost or unconfirmed. See sunkv backup status."}
      - alert: SunkvClockOffset
        expr: abs(sunkv_clock_offset_seconds) > 5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The wall clock of {{ $labels.instance }} is {{ $value }} s from cluster time."}
      - alert: SunkvCertificateExpiring
        expr: sunkv_certificate_expiry_timestamp_seconds > 0 and sunkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
