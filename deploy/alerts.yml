# Example Prometheus rules, for one cluster scraped as the job "meterline".
# Every node reports the whole cluster's health, so those rules take the worst report.
groups:
  - name: meterline
    rules:
      - alert: MeterlineRangesUnavailable
        expr: max(meterline_cluster_ranges_unavailable) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges cannot be read or written. `meterline status` names the nodes to start. If they will not be back soon, as after a blackout, run `meterline node forget --missing`."

      - alert: MeterlineLossIsMarked
        expr: max(meterline_cluster_ranges_partial) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges give only partial answers after an accepted loss. See `meterline loss list`."

      - alert: MeterlineHealthUnknown
        expr: absent(meterline_cluster_ranges)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No node reports the cluster's health.

      - alert: MeterlineWritesFailing
        expr: |
          sum(rate(meterline_http_writes_refused_total{reason="unavailable"}[5m]))
            > 0.05 * (sum(rate(meterline_http_requests_total{route=~".*/write(_lp)?"}[5m])) or vector(0))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 5% of writes are being put off, so collectors' buffers are filling.

      # Repair starts after --repair-after, and copying a machine's history takes a while.
      - alert: MeterlineRepairIsSlow
        expr: max(meterline_cluster_ranges_under_replicated) > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: Some ranges have been short of a seat or a copy for two hours.

      # A node reads 220 GB an hour after a crash, at the default --repair-rate.
      - alert: MeterlineFilesAreUnchecked
        expr: meterline_unchecked_seats > 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not been able to read all its files in six hours. Check its disk."

      - alert: MeterlineNodeNotReady
        expr: up{job="meterline"} == 0 or meterline_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or cannot route requests."

      - alert: MeterlineDiskTrouble
        expr: meterline_disk_full == 1 or increase(meterline_disk_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or has failed."

      - alert: MeterlineLinesRefused
        expr: sum(increase(meterline_http_lines_refused_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: A collector sends lines that cannot be stored, and drops them. Its log has the reasons.

      - alert: MeterlineWritesRefused
        expr: sum by (reason) (increase(meterline_http_writes_refused_total{reason!="unavailable"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Whole writes are refused for their {{ $labels.reason }}, and collectors may be dropping them. Search the nodes' logs for `refusing writes`."

      # For daily backups. A cluster that has had none reports 0. Remove this if you copy the nodes' folders instead.
      - alert: MeterlineBackupIsOld
        expr: time() - max(meterline_last_backup_timestamp_seconds) > 36 * 3600
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: No backup that began in the last 36 hours has finished whole. Run `meterline backup`, and read its error.

      # Scrape the gateways in the same job. A user's mistake or cancellation is no failure.
      - alert: MeterlineSQLFailing
        expr: |
          sum(rate(meterline_sql_statements_total{outcome=~"busy|unavailable"}[5m]))
            > 0.05 * sum(rate(meterline_sql_statements_total[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over 5% of SQL statements fail, as a gateway is busy or ranges are unavailable. `meterline queries` lists what is running.

      - alert: MeterlineSQLInternalError
        expr: increase(meterline_sql_statements_total{outcome="internal"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A statement has met a bug in the gateway {{ $labels.instance }}."
