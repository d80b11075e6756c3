# A whole configuration for one cluster. The rules and the Grafana dashboard expect the job "squall".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

# Without an Alertmanager, alerts show only on Prometheus's own page. See alertmanager.yml.
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["localhost:9093"]

scrape_configs:
  - job_name: squall
    scheme: https
    tls_config:
      ca_file: ca.pem # from `squall cluster init`
    authorization:
      credentials_file: prometheus.token # from `squall token create prometheus --role read-only`
    static_configs:
      - targets: ["10.0.1.5:7400", "10.0.2.5:7400", "10.0.3.5:7400"]
