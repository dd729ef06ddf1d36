# An example. Each target is a node's --monitor address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: geoquilt
    static_configs:
      - targets: [co1.example:5486, co2.example:5486, co3.example:5486]
      - targets: [w1.example:5501, w2.example:5501, w3.example:5501]
