# Each alert is silent for 20 healthy minutes, then fires. Run: promtool test rules alerts_test.yml
rule_files:
  - alerts.yml
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="curlew",instance="a"}', values: "1x20 0x30"}
    alert_rule_test:
      - {alertname: CurlewNodeDown, eval_time: 20m}
      - alertname: CurlewNodeDown
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a does not answer scrapes."}
  - interval: 1m
    input_series:
      - {series: 'curlew_quorum_margin{job="curlew",instance="a"}', values: "5x20 -1x30"}
    alert_rule_test:
      - {alertname: CurlewQuorumLost, eval_time: 20m}
      - alertname: CurlewQuorumLost
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "a reaches no quorum and refuses writes."}
  - interval: 1m
    input_series:
      - {series: 'curlew_quorum_margin{job="curlew",instance="a"}', values: "5x20 2x30"}
      - {series: 'curlew_nodes{job="curlew",instance="a"}', values: "16x51"}
      - {series: 'curlew_quorum{job="curlew",instance="a"}', values: "11x51"}
    alert_rule_test:
      - {alertname: CurlewQuorumMarginLow, eval_time: 20m}
      - alertname: CurlewQuorumMarginLow
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a loses its quorum if more than 2 further nodes fail."}
  - interval: 1m
    input_series:
      - {series: 'curlew_view_age_seconds{job="curlew",instance="a"}', values: "0.3x20 60+60x30"}
    alert_rule_test:
      - {alertname: CurlewViewStale, eval_time: 20m}
      - alertname: CurlewViewStale
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "a serves a view that is more than 5 s old."}
  - interval: 1m
    input_series:
      - {series: 'curlew_voting{job="curlew",instance="a"}', values: "1x20 0x30"}
    alert_rule_test:
      - {alertname: CurlewNodeNotVoting, eval_time: 20m}
      - alertname: CurlewNodeNotVoting
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a has not finished its restart fence or its catch-up."}
  - interval: 1m
    input_series:
      - {series: 'curlew_commit_latency_seconds_bucket{job="curlew",instance="a",le="1.0"}', values: "0+100x20 2000x30"}
      - {series: 'curlew_commit_latency_seconds_bucket{job="curlew",instance="a",le="2.0"}', values: "0+100x51"}
      - {series: 'curlew_commit_latency_seconds_bucket{job="curlew",instance="a",le="+Inf"}', values: "0+100x51"}
    alert_rule_test:
      - {alertname: CurlewCommitLatencyHigh, eval_time: 20m}
      - alertname: CurlewCommitLatencyHigh
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "Commit p99 at a is above 1 s."}
  - interval: 1m
    input_series:
      - {series: 'curlew_requests_total{job="curlew",instance="a",result="overloaded"}', values: "0x20 0+20x30"}
      - {series: 'curlew_requests_total{job="curlew",instance="a",result="committed"}', values: "0+100x51"}
    alert_rule_test:
      - {alertname: CurlewOverloaded, eval_time: 20m}
      - alertname: CurlewOverloaded
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a refuses more than 5% of requests as overloaded."}
  - interval: 1m
    input_series:
      - {series: 'curlew_term_changes_total{job="curlew",instance="a"}', values: "1x20 1+10x30"}
    alert_rule_test:
      - {alertname: CurlewFrequentTermChanges, eval_time: 20m}
      - alertname: CurlewFrequentTermChanges
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a entered more than 20 terms in 10 minutes."}
  - interval: 1m
    input_series:
      - {series: 'curlew_equivocating_nodes{job="curlew",instance="a"}', values: "0x20 1x30"}
    alert_rule_test:
      - {alertname: CurlewEquivocation, eval_time: 20m}
      - alertname: CurlewEquivocation
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "a holds evidence that a node signed conflicting messages."}
  - interval: 1m
    input_series:
      - {series: 'curlew_peer_bans_total{job="curlew",instance="a"}', values: "0x20 0+1x30"}
    alert_rule_test:
      - {alertname: CurlewPeerBanned, eval_time: 20m}
      - alertname: CurlewPeerBanned
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a banned a peer. Its log names the peer and the reason."}
  - interval: 1m
    input_series:
      - {series: 'curlew_clock_offset_seconds{job="curlew",instance="a"}', values: "0x20 -0.3x30"}
    alert_rule_test:
      - {alertname: CurlewClockOffset, eval_time: 20m}
      - alertname: CurlewClockOffset
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The clock of a is more than 250 ms off. At 500 ms, votes are refused."}
  - interval: 1m
    input_series:
      - {series: 'curlew_log_sync_seconds_sum{job="curlew",instance="a"}', values: "0+1x20 20+30x30"}
      - {series: 'curlew_log_sync_seconds_count{job="curlew",instance="a"}', values: "0+300x51"}
    alert_rule_test:
      - {alertname: CurlewSlowDisk, eval_time: 20m}
      - alertname: CurlewSlowDisk
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "A log sync at a takes more than 50 ms on average."}
  - interval: 1m
    input_series:
      - {series: 'curlew_entries{job="curlew",instance="a"}', values: "50x20 95x30"}
      - {series: 'curlew_max_entries{job="curlew",instance="a"}', values: "100x51"}
    alert_rule_test:
      - {alertname: CurlewTableNearlyFull, eval_time: 20m}
      - alertname: CurlewTableNearlyFull
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The table at a is above 90% of max_entry_count."}
  - interval: 1m
    input_series:
      - {series: 'curlew_lost_nodes{job="curlew",instance="a"}', values: "5x20 6x30"}
      - {series: 'curlew_nodes{job="curlew",instance="a"}', values: "16x51"}
      - {series: 'curlew_quorum{job="curlew",instance="a"}', values: "11x51"}
    alert_rule_test:
      - {alertname: CurlewRecoveryNeeded, eval_time: 20m}
      - alertname: CurlewRecoveryNeeded
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "a sees too many lost disks for a quorum. Writes need a forced recovery."}
  - interval: 1m
    input_series:
      - {series: 'curlew_sealed{job="curlew",instance="a"}', values: "0x20 1x30"}
    alert_rule_test:
      - {alertname: CurlewEpochSealed, eval_time: 20m}
      - alertname: CurlewEpochSealed
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "a has sealed its epoch. Run the interrupted change-epoch command again."}
  - interval: 1m
    input_series:
      - {series: 'curlew_server_evictions_total{job="curlew",instance="a"}', values: "0x20 0+5x30"}
    alert_rule_test:
      - {alertname: CurlewServerAtLimit, eval_time: 20m}
      - alertname: CurlewServerAtLimit
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "a keeps closing connections of its heaviest client to admit others."}
  - interval: 1m
    input_series:
      - {series: 'curlew_edge_unresolved_routes{job="curlew",instance="a"}', values: "0x20 7x30"}
    alert_rule_test:
      - {alertname: CurlewEdgeUnresolvedRoutes, eval_time: 20m}
      - alertname: CurlewEdgeUnresolvedRoutes
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "7 routes on a have no next hop that the host can reach. See unresolved_next_hops in /v1/status."}
