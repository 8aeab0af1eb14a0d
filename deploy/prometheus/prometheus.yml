# A start for your own. The alerts need the job's name, and a `subnet` label on each target.
# A target is a node's admin port. The nodes of `tess up` open none: stop it, set `admin` under `[listen]` in each
# .tess/nodes/*/node.toml, and start each with `tess node --config FILE`.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml, gateway-alerts.yml]

scrape_configs:
  - job_name: tess
    static_configs:
      - labels: { subnet: "0" }
        targets: ["127.0.0.1:7102", "127.0.0.1:7105", "127.0.0.1:7108", "127.0.0.1:7111"]
  - job_name: tess-gateway
    static_configs:
      - targets: ["127.0.0.1:7201"]
