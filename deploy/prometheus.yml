# Scrapes a fleet, as docs/runbook.md does. Paths are relative to this file.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

# To be paged, name your Alertmanager:
# alerting:
#   alertmanagers:
#     - static_configs: [{targets: ['localhost:9093']}]

scrape_configs:
  - job_name: spillway
    authorization:
      credentials_file: metrics.token
    static_configs:
      - targets:
          - 127.0.10.11:8081
          - 127.0.10.12:8081
          - 127.0.10.21:8081
          - 127.0.10.22:8081
          - 127.0.10.23:8081
          - 127.0.10.31:8081
          - 127.0.10.32:8081
          - 127.0.10.33:8081
