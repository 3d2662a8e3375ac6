# Prometheus rules. docs/admin/monitoring.md has the remedy for each alert, under its name.
#
# A manager that stops leading keeps its last figures, hence `and on (instance) … == 1`.
groups:
  - name: shoal
    rules:
      - alert: ShoalServerDown
        expr: up{job="shoal"} == 0
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.server }} does not answer" }

      - alert: ShoalNoManager
        expr: absent(shoal_manager_leading == 1)
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "No manager leads: work goes on, but nothing mounts or is mended" }

      - alert: ShoalShardUnavailable
        expr: shoal_shards_without_leader > 0 and on (instance) shoal_manager_leading == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} shards have no leader, and jobs are stalled" }

      - alert: ShoalUnhealthy
        expr: shoal_problems > 0 and on (instance) shoal_manager_leading == 1
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The cluster has not mended itself" }

      - alert: ShoalDataUnreadable
        expr: shoal_fragments_stuck > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.server }} cannot rebuild {{ $value }} fragments" }

      - alert: ShoalDiskFailed
        expr: shoal_disk_failed > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.server }} has failed" }

      - alert: ShoalReplicasDiverged
        expr: increase(shoal_divergences_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.server }} and another replica had different state" }

      - alert: ShoalCorruptFrames
        expr: increase(shoal_corrupt_frames_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.server }} receives corrupted messages" }

      - alert: ShoalDiskFilling
        expr: shoal_disk_free_bytes / shoal_disk_total_bytes < 0.1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.server }} has {{ $value | humanizePercentage }} free" }

      - alert: ShoalSlowServer
        expr: shoal_server_slow == 1 and on (instance) shoal_manager_leading == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The {{ $labels.resource }} of {{ $labels.suspect }} is slower than its peers'" }

      - alert: ShoalSlowDisk
        expr: histogram_quantile(0.9, rate(shoal_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.server }} takes {{ $value | humanizeDuration }} to sync" }

      - alert: ShoalSlowRequests
        expr: histogram_quantile(0.99, sum by (le) (rate(shoal_request_seconds_bucket{kind="metadata"}[5m]))) > 2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "One metadata request in 100 takes over 2 s" }

      - alert: ShoalFrequentElections
        expr: sum(increase(shoal_elections_total[15m])) > 50
        labels: { severity: warning }
        annotations: { summary: "Shards keep changing their leaders" }

      - alert: ShoalClientsEvicted
        expr: sum(increase(shoal_evictions_total[15m])) > 0
        labels: { severity: info }
        annotations: { summary: "Silent clients were evicted, and their unflushed writes dropped" }
