# Example Prometheus configuration. Use one job per Curlew cluster, with a name that starts with "curlew".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: curlew
    static_configs:
      # The http_listen address of each node.
      - targets: ["127.0.0.1:7402"]
      # The --listen address of each relay, and the --http-listen address of each archiver and gateway.
      # - targets: ["127.0.0.1:7480", "127.0.0.1:7481", "127.0.0.1:7482"]
