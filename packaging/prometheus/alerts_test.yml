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
            exp_annotations: {summary: "a cannot vote in time. Its status page has the reason."}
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
      - {series: 'curlew_routes{job="curlew",instance="a"}', values: "50x20 95x30"}
      - {series: 'curlew_max_entries{job="curlew",instance="a"}', values: "100x51"}
    alert_rule_test:
      - {alertname: CurlewTableNearlyFull, eval_time: 20m}
      - alertname: CurlewTableNearlyFull
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The table at a is above 90% of max_entry_count. Raise it with curlew admin set-limit."}
  - interval: 1m
    input_series:
      - {series: 'curlew_routes{job="curlew",instance="a"}', values: "20x51"}
      - {series: 'curlew_entries{job="curlew",instance="a"}', values: "40x20 41x30"}
      - {series: 'curlew_max_entries{job="curlew",instance="a"}', values: "100x51"}
    alert_rule_test:
      - {alertname: CurlewTombstonesAccumulating, eval_time: 20m}
      - alertname: CurlewTombstonesAccumulating
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "Tombstones take over a quarter of the free table at a. Run curlew admin collect-tombstones."}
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
  - interval: 1m
    input_series:
      - {series: 'curlew_write_latency_estimate_seconds{job="curlew",instance="a"}', values: "0.2x20 1.5x30"}
    alert_rule_test:
      - {alertname: CurlewWritesSlow, eval_time: 20m}
      - alertname: CurlewWritesSlow
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "A write at a takes more than 1 s, and may time out."}
  - interval: 1m
    input_series:
      - {series: 'curlew_write_ready{job="curlew",instance="a"}', values: "1x20 0x30"}
      - {series: 'curlew_voting{job="curlew",instance="a"}', values: "1x51"}
      - {series: 'curlew_quorum_margin{job="curlew",instance="a"}', values: "2x51"}
    alert_rule_test:
      - {alertname: CurlewWritesNotReady, eval_time: 20m}
      - alertname: CurlewWritesNotReady
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "a reaches a quorum, but commits too slowly or not at all."}
  - interval: 1m
    input_series:
      - {series: 'curlew_edge_ready{job="curlew",instance="a"}', values: "1x20 0x30"}
    alert_rule_test:
      - {alertname: CurlewEdgeNotReady, eval_time: 20m}
      - alertname: CurlewEdgeNotReady
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "The relay a has no fresh view, so its routes may be out of date."}
  - interval: 1m
    input_series:
      - {series: 'curlew_edge_failed_gateways{job="curlew",instance="a"}', values: "0x20 1x30"}
    alert_rule_test:
      - {alertname: CurlewEdgeGatewayFailed, eval_time: 20m}
      - alertname: CurlewEdgeGatewayFailed
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "A next hop of the relay a answers no neighbor request."}
  - interval: 1m
    input_series:
      - {series: 'curlew_edge_kernel_errors_total{job="curlew",instance="a"}', values: "0x20 0+1x30"}
    alert_rule_test:
      - {alertname: CurlewEdgeKernelErrors, eval_time: 20m}
      - alertname: CurlewEdgeKernelErrors
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The kernel keeps rejecting changes of the relay a."}
  - interval: 1m
    input_series:
      - {series: 'curlew_bgp_session_established{job="curlew",instance="a"}', values: "1x20 0x30"}
    alert_rule_test:
      - {alertname: CurlewBgpSessionDown, eval_time: 20m}
      - alertname: CurlewBgpSessionDown
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "The gateway a has no session with its router."}
  - interval: 1m
    input_series:
      - {series: 'curlew_bgp_ready{job="curlew",instance="a"}', values: "1x20 0x30"}
      - {series: 'curlew_bgp_session_established{job="curlew",instance="a"}', values: "1x51"}
    alert_rule_test:
      - {alertname: CurlewBgpNotReady, eval_time: 20m}
      - alertname: CurlewBgpNotReady
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "The gateway a has no fresh view, so its router gets no changes."}
  - interval: 1m
    input_series:
      - {series: 'curlew_bgp_pending_changes{job="curlew",instance="a"}', values: "0x20 9x30"}
      - {series: 'curlew_bgp_failed_requests_total{job="curlew",instance="a"}', values: "0x20 0+5x30"}
    alert_rule_test:
      - {alertname: CurlewBgpImportStalled, eval_time: 20m}
      - alertname: CurlewBgpImportStalled
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The gateway a cannot get the changes of its router certified."}
  - interval: 1m
    input_series:
      - {series: 'curlew_bgp_rejected_routes{job="curlew",instance="a"}', values: "0x20 2x30"}
    alert_rule_test:
      - {alertname: CurlewBgpRoutesRejected, eval_time: 20m}
      - alertname: CurlewBgpRoutesRejected
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The gateway a may not write some routes of its router."}
  - interval: 1m
    input_series:
      - {series: 'curlew_bgp_withheld_routes{job="curlew",instance="a"}', values: "0x20 2x30"}
    alert_rule_test:
      - {alertname: CurlewBgpRoutesWithheld, eval_time: 20m}
      - alertname: CurlewBgpRoutesWithheld
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The gateway a withholds routes that cover the nodes."}
  - interval: 1m
    input_series:
      - {series: 'curlew_bgp_storage_errors_total{job="curlew",instance="a"}', values: "0x20 6+6x30"}
    alert_rule_test:
      - {alertname: CurlewBgpStorageErrors, eval_time: 20m}
      - alertname: CurlewBgpStorageErrors
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The gateway a cannot write its state."}
  - interval: 1m
    input_series:
      - {series: 'curlew_archive_ready{job="curlew",instance="a"}', values: "1x20 0x30"}
    alert_rule_test:
      - {alertname: CurlewArchiveNotReady, eval_time: 20m}
      - alertname: CurlewArchiveNotReady
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: critical}
            exp_annotations: {summary: "The archiver a is not recording changes."}
  - interval: 1m
    input_series:
      - {series: 'curlew_archive_gaps_total{job="curlew",instance="a"}', values: "0x20 1x30"}
    alert_rule_test:
      - {alertname: CurlewArchiveGap, eval_time: 20m}
      - alertname: CurlewArchiveGap
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The archive of a has only the net change of a recent period."}
  # Each restart causes one gap, and resets the counter.
  - interval: 1m
    input_series:
      - {series: 'curlew_archive_gaps_total{job="curlew",instance="a"}', values: "1x100"}
      - {series: 'curlew_archive_last_gap_timestamp_seconds{job="curlew",instance="a"}', values: "0x89 5400x10"}
    alert_rule_test:
      - {alertname: CurlewArchiveGap, eval_time: 80m}
      - alertname: CurlewArchiveGap
        eval_time: 95m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The archive of a has only the net change of a recent period."}
  - interval: 1m
    input_series:
      - {series: 'curlew_archive_disk_free_bytes{job="curlew",instance="a"}', values: "9000000000x20 1000000x30"}
    alert_rule_test:
      - {alertname: CurlewArchiveDiskNearlyFull, eval_time: 20m}
      - alertname: CurlewArchiveDiskNearlyFull
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, instance: a, severity: warning}
            exp_annotations: {summary: "The disk of the archiver a has less than 1 GiB free, or will be full within a day."}
  - interval: 1m
    input_series:
      - {series: 'curlew_origin_stale{job="curlew",instance="a",origin="east"}', values: "0x20 1x1600"}
      - {series: 'curlew_origin_drained{job="curlew",instance="a",origin="east"}', values: "0x50 1x1570"}
    alert_rule_test:
      - {alertname: CurlewOriginStale, eval_time: 20m}
      - alertname: CurlewOriginStale
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: curlew, origin: east, severity: critical}
            exp_annotations: {summary: "Nothing renews the lease of the origin east, so readers prefer other origins."}
      - {alertname: CurlewOriginStale, eval_time: 60m}
      - {alertname: CurlewDrainNotEnded, eval_time: 24h}
      - alertname: CurlewDrainNotEnded
        eval_time: 26h
        exp_alerts:
          - exp_labels: {job: curlew, severity: warning}
            exp_annotations: {summary: "An origin or a next hop has been drained for a day."}
