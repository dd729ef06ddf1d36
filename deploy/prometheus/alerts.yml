# docs/operations.md says what each of these means, and what to do.
groups:
  - name: geoquilt
    rules:
      - alert: GeoquiltTilesUnavailable
        expr: geoquilt_tiles{healthy_replicas="0"} > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} tiles have no replica: their queries, and all loads, fail"}
      - alert: GeoquiltTilesOnLastReplica
        expr: geoquilt_tiles{healthy_replicas="1"} > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} tiles have one replica left"}
      - alert: GeoquiltRepairIsSlow
        expr: geoquilt_tiles{healthy_replicas="2"} > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} tiles still lack their third replica"}
      - alert: GeoquiltNoController
        expr: absent(geoquilt_controller == 1)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "no coordinator is the controller"}
      - alert: GeoquiltCoordinatorDown
        expr: geoquilt_nodes{role="coordinator",state="down"} > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} coordinators are down"}
      - alert: GeoquiltWorkerDown
        expr: geoquilt_nodes{role="worker",state="down"} > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} workers are down"}
      - alert: GeoquiltNodeNotReady
        expr: geoquilt_ready == 0 or up{job="geoquilt"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is not ready"}
      - alert: GeoquiltDiskFilling
        expr: geoquilt_disk_free_bytes / geoquilt_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has under 15% of its disk left"}
      - alert: GeoquiltSegmentsUnreadable
        expr: geoquilt_unreadable_segments_total > 0 unless geoquilt_unreadable_segments_total == geoquilt_unreadable_segments_total offset 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has found segments that it cannot read"}
      - alert: GeoquiltHeapTooSmall
        expr: rate(geoquilt_gc_seconds_total[5m]) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} spends over a quarter of its time collecting garbage"}
      - alert: GeoquiltStatementsFailing
        expr: sum by (sqlstate) (increase(geoquilt_errors_total{sqlstate=~"58000|53000|53100|53200|XX000|XX001"}[10m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "statements have failed with {{ $labels.sqlstate }}"}
      - alert: GeoquiltQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(geoquilt_query_seconds_bucket[10m]))) > 90
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "the slowest 1% of queries take over 90 seconds"}
