groups:
  - name: freezeframe
    rules:
      - alert: FreezeframeProcessDown
        expr: up{job="freezeframe"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it is a node, its shards have no copy to spare."
      - alert: FreezeframeNotReady
        expr: freezeframe_ready == 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says why."
      - alert: FreezeframeShardsNeedAnOperator
        expr: freezeframe_raft_copies_needing_vouch > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Shards of {{ $labels.node }} are down, as it cannot prove that its disk is current. Start the nodes that are down. If you cannot, `freezeframe status` gives the vouch command to run, and says what it risks."
      - alert: FreezeframeShardHalted
        expr: max_over_time(freezeframe_raft_copies_halted[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A panic has halted a copy of a shard on {{ $labels.node }}. Its log is intact. If every copy has halted, the shard answers 503 until a release without the bug runs. The node's log has the stack."
      - alert: FreezeframeTicketsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(freezeframe_http_request_seconds_bucket{route=~"verdict|ask|ask_in_body"}[5m]))) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The slowest 1% of tickets take over a second, of the two that agents are promised."
      - alert: FreezeframeTicketsRefused
        expr: sum(rate(freezeframe_http_refusals_total{route=~"verdict|ask|ask_in_body", code=~"overloaded|unavailable|internal"}[5m])) / sum(rate(freezeframe_http_request_seconds_count{route=~"verdict|ask|ask_in_body"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of tickets are refused for the service's own reasons."
      - alert: FreezeframeReportsRefused
        expr: sum by (code) (rate(freezeframe_ingest_refusals_total{code=~"overloaded|unavailable"}[1m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Reports are refused as {{ $labels.code }}. Clients keep them for ten minutes."
      - alert: FreezeframeConnectionsRefused
        expr: rate(freezeframe_edge_refused_connections_total{code="unavailable"}[1m]) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} turns clients away. Add edges, or raise its limit on open files."
      - alert: FreezeframeWatermarkBehind
        expr: max(freezeframe_watermark_lag_seconds) > 300
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "Verdicts stay provisional for over five minutes. Raise this threshold if the cluster's lateness is above its default."
      - alert: FreezeframeManyLateReports
        expr: sum(rate(freezeframe_reports_late_total[10m])) / sum(rate(freezeframe_reports_applied_total[10m])) > 0.01
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "Over 1% of reports come behind the watermark and revise verdicts. The cluster's lateness may be too short."
      - alert: FreezeframeClockDistrusted
        expr: freezeframe_clock_trusted == 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the cluster's, so it gives no time and moves no watermark."
      - alert: FreezeframeDiskFilling
        expr: freezeframe_disk_free_bytes / freezeframe_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 85% full. Add space or nodes, or shorten retention with freezeframe settings."
      - alert: FreezeframeDiskWritesFail
        expr: increase(freezeframe_log_write_failures_total[5m]) + increase(freezeframe_seal_failures_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk, which may be full."
      - alert: FreezeframeLogDamaged
        expr: increase(freezeframe_log_damage_total[1h]) > 0 or (freezeframe_log_damage_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} found damaged bytes in its log. Check its disk."
      - alert: FreezeframeArchiveFails
        expr: max by (instance) (freezeframe_archive_failing) > 0 or increase(freezeframe_archive_read_failures_total[10m]) > 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive. Old tickets may be refused, and its disk fills. Its log has the cause."
      - alert: FreezeframeArchiveLosesPacks
        expr: max by (instance) (freezeframe_archive_missing_packs) > 0 or increase(freezeframe_archive_damaged_packs_total[1h]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} found packs of the archive missing or damaged. Its log names them."
      - alert: FreezeframeArchiveNotErased
        expr: max by (shard) (freezeframe_archive_unerased) > 0
        for: 2h
        labels: {severity: warn}
        annotations:
          summary: "An erased room of shard {{ $labels.shard }} is still in the archive. It is down, or the packs that a restore inherited wait for freezeframe hand-over."
      - alert: FreezeframeFsyncSlow
        expr: histogram_quantile(0.99, rate(freezeframe_log_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The disk of {{ $labels.instance }} delays acknowledgements and tickets."
      - alert: FreezeframeKeysStale
        expr: freezeframe_keys_stale > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "Removed keys may still work at {{ $labels.instance }}. freezeframe status says why."
      - alert: FreezeframeAuditLogFails
        expr: increase(freezeframe_audit_failures_total[5m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log. The entries are in its own log. Erasures fail if most nodes cannot."
      - alert: FreezeframeRelayIncident
        expr: max by (relay) (freezeframe_relay_incident_open) > 0 or sum by (relay) (increase(freezeframe_relay_incidents_total[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Viewers on relay {{ $labels.relay }} are losing audio or video together, or were in the last 5 minutes. See /v1/incidents."
      - alert: FreezeframeWebhookFails
        expr: sum(freezeframe_webhook_events_waiting) > 0 and sum(increase(freezeframe_webhook_posts_total{outcome="delivered"}[5m])) == 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "The webhook is not taking incidents' events. The log of the node that leads shard 0 says why."
