# Sample Prometheus alert rules for a scrape job named coreguard-authority, at the address of
# `coreguard network authority --listen`.
groups:
  - name: coreguard-authority
    rules:
      - alert: CoreguardAuthorityDown
        expr: up{job="coreguard-authority"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The authority does not answer scrapes. Signing pauses one horizon after it stops.
      - alert: CoreguardAuthorityNotReady
        expr: coreguard_authority_ready == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The authority cannot publish records or use its desired-state file. GET /ready gives the reason.
