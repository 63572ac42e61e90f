global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: sandplane-coordinator
    scheme: https
    tls_config: &tls
      ca_file: /etc/sandplane/ca.pem
    authorization: &authorization
      credentials_file: /etc/sandplane/metrics-token
    static_configs:
      - targets:
          - coordinator-1.example.net:7401
          - coordinator-2.example.net:7401
          - coordinator-3.example.net:7401
  - job_name: sandplane-host
    scheme: https
    tls_config: *tls
    authorization: *authorization
    static_configs:
      - targets:
          - host-1.example.net:7405
