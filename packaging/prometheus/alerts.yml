# Example alert rules. docs/monitoring.md describes the metrics and the response to each alert.
groups:
  - name: curlew
    rules:
      - alert: CurlewNodeDown
        expr: up{job=~"curlew.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: CurlewQuorumLost
        expr: curlew_quorum_margin < 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no quorum and refuses writes."
      - alert: CurlewQuorumMarginLow
        expr: (curlew_quorum_margin >= 0) < (curlew_nodes - curlew_quorum) / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses its quorum if more than {{ $value }} further nodes fail."
      - alert: CurlewViewStale
        expr: curlew_view_age_seconds > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} serves a view that is more than 5 s old."
      - alert: CurlewNodeNotVoting
        expr: curlew_voting == 0 or curlew_catching_up == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot vote in time. Its status page has the reason."
      - alert: CurlewCommitLatencyHigh
        expr: histogram_quantile(0.99, rate(curlew_commit_latency_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99 at {{ $labels.instance }} is above 1 s."
      - alert: CurlewOverloaded
        expr: sum without (result) (rate(curlew_requests_total{result="overloaded"}[5m])) > 0.05 * sum without (result) (rate(curlew_requests_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses more than 5% of requests as overloaded."
      - alert: CurlewFrequentTermChanges
        expr: increase(curlew_term_changes_total[10m]) > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} entered more than 20 terms in 10 minutes."
      - alert: CurlewEquivocation
        expr: curlew_equivocating_nodes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds evidence that a node signed conflicting messages."
      - alert: CurlewPeerBanned
        expr: increase(curlew_peer_bans_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} banned a peer. Its log names the peer and the reason."
      - alert: CurlewClockOffset
        expr: abs(curlew_clock_offset_seconds) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is more than 250 ms off. At 500 ms, votes are refused."
      - alert: CurlewSlowDisk
        expr: rate(curlew_log_sync_seconds_sum[5m]) / rate(curlew_log_sync_seconds_count[5m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A log sync at {{ $labels.instance }} takes more than 50 ms on average."
      - alert: CurlewTableNearlyFull
        expr: curlew_routes > 0.9 * curlew_max_entries
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The table at {{ $labels.instance }} is above 90% of max_entry_count. Raise it with curlew admin set-limit."
      - alert: CurlewTombstonesAccumulating
        expr: curlew_entries - curlew_routes > (curlew_max_entries - curlew_routes) / 4
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Tombstones take over a quarter of the free table at {{ $labels.instance }}. Run curlew admin collect-tombstones."
      - alert: CurlewRecoveryNeeded
        expr: curlew_lost_nodes > curlew_nodes - curlew_quorum
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees too many lost disks for a quorum. Writes need a forced recovery."
      - alert: CurlewEpochSealed
        expr: curlew_sealed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has sealed its epoch. Run the interrupted change-epoch command again."
      - alert: CurlewServerAtLimit
        expr: rate(curlew_server_evictions_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps closing connections of its heaviest client to admit others."
      - alert: CurlewOriginStale
        expr: max by (job, origin) (curlew_origin_stale) == 1 unless max by (job, origin) (curlew_origin_drained) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Nothing renews the lease of the origin {{ $labels.origin }}, so readers prefer other origins."
      - alert: CurlewDrainNotEnded
        expr: max by (job) (curlew_origin_drained) == 1 or max by (job) (curlew_drained_next_hops) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "An origin or a next hop has been drained for a day."
      - alert: CurlewEdgeUnresolvedRoutes
        expr: curlew_edge_unresolved_routes > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} routes on {{ $labels.instance }} have no next hop that the host can reach. See unresolved_next_hops in /v1/status."
      - alert: CurlewWritesSlow
        expr: curlew_write_latency_estimate_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A write at {{ $labels.instance }} takes more than 1 s, and may time out."
      - alert: CurlewWritesNotReady
        expr: curlew_write_ready == 0 and curlew_voting == 1 and curlew_quorum_margin >= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches a quorum, but commits too slowly or not at all."
      - alert: CurlewEdgeNotReady
        expr: curlew_edge_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The relay {{ $labels.instance }} has no fresh view, so its routes may be out of date."
      - alert: CurlewEdgeGatewayFailed
        expr: curlew_edge_failed_gateways > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A next hop of the relay {{ $labels.instance }} answers no neighbor request."
      - alert: CurlewEdgeKernelErrors
        expr: increase(curlew_edge_kernel_errors_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The kernel keeps rejecting changes of the relay {{ $labels.instance }}."
      - alert: CurlewBgpSessionDown
        expr: curlew_bgp_session_established == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} has no session with its router."
      - alert: CurlewBgpNotReady
        expr: curlew_bgp_ready == 0 and curlew_bgp_session_established == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} has no fresh view, so its router gets no changes."
      - alert: CurlewBgpImportStalled
        expr: curlew_bgp_pending_changes > 0 and increase(curlew_bgp_failed_requests_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot get the changes of its router certified."
      - alert: CurlewBgpRoutesRejected
        expr: curlew_bgp_rejected_routes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} may not write some routes of its router."
      - alert: CurlewBgpRoutesWithheld
        expr: curlew_bgp_withheld_routes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} withholds routes that cover the nodes."
      - alert: CurlewBgpStorageErrors
        expr: increase(curlew_bgp_storage_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot write its state."
      - alert: CurlewArchiveNotReady
        expr: curlew_archive_ready == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The archiver {{ $labels.instance }} is not recording changes."
      - alert: CurlewArchiveGap
        # The counter alone misses a restart, which resets it and adds one gap.
        expr: increase(curlew_archive_gaps_total[1h]) > 0 or time() - curlew_archive_last_gap_timestamp_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} has only the net change of a recent period."
      - alert: CurlewArchiveDiskNearlyFull
        expr: curlew_archive_disk_free_bytes < 2^30 or predict_linear(curlew_archive_disk_free_bytes[6h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of the archiver {{ $labels.instance }} has less than 1 GiB free, or will be full within a day."
