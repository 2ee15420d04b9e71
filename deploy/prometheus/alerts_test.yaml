# promtool test rules alerts_test.yaml
# The samples are as far apart as in scrape.yaml, and the rules run as often as Prometheus runs them by default.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a copy that halts pages at once, and also between its attempts
    interval: 15s
    input_series:
      - series: freezeframe_raft_copies_halted{node="a"}
        values: 0x4 1 0x40
    alert_rule_test:
      - alertname: FreezeframeShardHalted
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, node: a}
            exp_annotations: {summary: "A panic has halted a copy of a shard on a. Its log is intact. If every copy has halted, the shard answers 503 until a release without the bug runs. The node's log has the stack."}
      - {alertname: FreezeframeShardHalted, eval_time: 9m}

  - name: refusals that last fire, and resolve when they stop
    interval: 15s
    input_series:
      - series: freezeframe_ingest_refusals_total{instance="a", code="overloaded"}
        values: 0+10x32 320x16
      - series: freezeframe_edge_refused_connections_total{instance="a", code="unavailable"}
        values: 0+10x32 320x16
    alert_rule_test:
      - alertname: FreezeframeReportsRefused
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, code: overloaded}
            exp_annotations: {summary: Reports are refused as overloaded. Clients keep them for ten minutes.}
      - alertname: FreezeframeConnectionsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warn, instance: a, code: unavailable}
            exp_annotations: {summary: "a turns clients away. Add edges, or raise its limit on open files."}
      - {alertname: FreezeframeReportsRefused, eval_time: 10m}
      - {alertname: FreezeframeConnectionsRefused, eval_time: 10m}

  - name: a burst, or one client's mistakes, wake nobody
    interval: 15s
    input_series:
      - series: freezeframe_ingest_refusals_total{instance="a", code="unavailable"}
        values: 0+100x4 400x28
      - series: freezeframe_ingest_refusals_total{instance="a", code="rate_limited"}
        values: 0+10x32
      - series: freezeframe_edge_refused_connections_total{instance="a", code="forbidden"}
        values: 0+10x32
    alert_rule_test:
      - {alertname: FreezeframeReportsRefused, eval_time: 4m}
      - {alertname: FreezeframeConnectionsRefused, eval_time: 7m}
