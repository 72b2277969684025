# Start each node with `--monitor 0.0.0.0:9464`, and list the nodes here.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: wardround
    static_configs:
      - targets: [one.example.org:9464, two.example.org:9464, three.example.org:9464]
