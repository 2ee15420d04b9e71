# For prometheus.yml. The key comes from "freezeframe keys show monitor".
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: freezeframe
    # The alerts take rates over a minute, which needs several samples in it.
    scrape_interval: 15s
    scheme: https
    authorization:
      credentials_file: /etc/prometheus/freezeframe-monitor-key
    static_configs:
      - targets: [a.internal:7400, b.internal:7400, c.internal:7400]
