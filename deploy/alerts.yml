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
        expr: quantile by (region) (0.5, sunkv_region_live) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Most nodes cannot reach {{ $labels.region }}. A second failed region would stop shards."}
      - alert: SunkvShardsWithoutLeader
        expr: sunkv_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards on {{ $labels.instance }} have no leader, and refuse requests."}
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
      - alert: SunkvReplicasDiffer
        expr: sunkv_divergent_shards > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Replicas of {{ $value }} shards hold different records. sunkv status names one for sunkv shard check."}
      - alert: SunkvChecksumMismatch
        expr: increase(sunkv_checksum_mismatches_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found a damaged replica. Its log names the node: check that hardware."}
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
        expr: sunkv_disk_available_bytes / sunkv_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 15% of free disk space. A full disk stops the node."}
      - alert: SunkvClockOffset
        expr: abs(sunkv_clock_offset_seconds) > 5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The wall clock of {{ $labels.instance }} is {{ $value }} s from cluster time."}
      - alert: SunkvCertificateExpiring
        expr: sunkv_certificate_expiry_timestamp_seconds > 0 and sunkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
