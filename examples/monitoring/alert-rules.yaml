# Prometheus alert rules for a scrape job named "australis". See docs/monitoring.md.
groups:
  - name: australis
    rules:
      - alert: AustralisNodeDown
        expr: up{job="australis"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: AustralisQueryStalled
        expr: min by (query, stage, partition) (australis_fragment_state) == 3
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No input reaches any replica of a fragment of {{ $labels.query }}."}
      - alert: AustralisQueryNotStable
        expr: max by (query) (min by (query, stage, partition) (australis_fragment_state)) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.query }} is not stable. 'australis status {{ $labels.query }}' names the cause."}
      - alert: AustralisReplicaFailed
        expr: australis_fragment_failed == 1
        labels: {severity: critical}
        annotations: {summary: "A replica of {{ $labels.query }} on {{ $labels.instance }} has stopped with an error."}
      - alert: AustralisDiskLow
        expr: australis_disk_usable_bytes < 2^30 or predict_linear(australis_disk_usable_bytes[30m], 7200) < 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} has under 1 GiB or 2 hours left."}
      - alert: AustralisNodeOverloaded
        expr: rate(australis_event_loop_busy_seconds_total[2m]) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The event loop of {{ $labels.instance }} is over 80% busy."}
