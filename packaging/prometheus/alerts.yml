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
          summary: "{{ $labels.instance }} has not finished its restart fence or its catch-up."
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
        expr: curlew_entries > 0.9 * curlew_max_entries
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The table at {{ $labels.instance }} is above 90% of max_entry_count."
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
      - alert: CurlewEdgeUnresolvedRoutes
        expr: curlew_edge_unresolved_routes > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} routes on {{ $labels.instance }} have no next hop that the host can reach. See unresolved_next_hops in /v1/status."
