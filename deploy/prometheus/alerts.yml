# An alarm of the severity "page" should wake somebody.
groups:
  - name: geoquilt
    rules:
      - alert: GeoquiltTilesUnavailable
        expr: geoquilt_tiles{healthy_replicas="0"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} tiles have no replica: their queries, and all loads, fail"
          description: "Queries that need those tiles fail with 58000, and so do all loads."
          action: "Start one of the workers that system.tiles names for each."
      - alert: GeoquiltTilesOnLastReplica
        expr: geoquilt_tiles{healthy_replicas="1"} > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} tiles have one replica left"
          description: "One more disk would lose data, and loads into those tiles are refused."
          action: "Start the workers that are down; stop nothing."
      - alert: GeoquiltRepairIsSlow
        expr: geoquilt_tiles{healthy_replicas="2"} > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} tiles still lack their third replica"
          description: "Tiles have lacked their third replica for an hour."
          action: "Look for full disks or too few workers."
      - alert: GeoquiltNoController
        expr: absent(geoquilt_controller == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "no coordinator is the controller"
          description: "Nothing is repaired, and probably nothing is served."
          action: "Start all coordinators; each one's /ready says whom it awaits."
      - alert: GeoquiltCoordinatorDown
        expr: geoquilt_nodes{role="coordinator",state="down"} > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} coordinators are down"
          description: "With three, one more failure stops the cluster."
          action: "Start it, or replace it (docs/operations.md#replacing-a-coordinator)."
      - alert: GeoquiltWorkerDown
        expr: geoquilt_nodes{role="worker",state="down"} > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} workers are down"
          description: "It has stopped or is sick (docs/failures.md#a-worker); its tiles have been, or are being, rebuilt on others."
          action: "Start it, mend its disk, or remove it (docs/operations.md#adding-and-removing-workers)."
      - alert: GeoquiltNodeNotReady
        expr: geoquilt_ready == 0 or up{job="geoquilt"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          description: "It has been down, starting, sick or cut off for ten minutes."
          action: "Read its /ready and its log."
      - alert: GeoquiltDiskFilling
        expr: geoquilt_disk_free_bytes / geoquilt_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk left"
          description: "A full worker takes no loads, and a full coordinator stops."
          action: "Add workers, or drop tables."
      - alert: GeoquiltSegmentsUnreadable
        expr: geoquilt_unreadable_segments_total > 0 unless geoquilt_unreadable_segments_total == geoquilt_unreadable_segments_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found segments that it cannot read"
          description: "In the last hour a file failed its checksum, was foreign or had an unknown version; its rows are copied from other replicas."
          action: "Read the log; if it recurs, replace the disk."
      - alert: GeoquiltHeapTooSmall
        expr: rate(geoquilt_gc_seconds_total[5m]) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} spends over a quarter of its time collecting garbage"
          description: "The node is slow, and its peers may take it for dead."
          action: "Raise --memory."
      - alert: GeoquiltStatementsFailing
        expr: sum by (sqlstate) (increase(geoquilt_errors_total{sqlstate=~"58000|53000|53100|53200|XX000|XX001"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "statements have failed with {{ $labels.sqlstate }}"
          description: "58000: a tile or the catalog was out of reach. 53100: a disk is full. 53000: workers failed in turn under one query. XX001: a gateway's disk damaged a scratch file. 53200: a query needed too much memory. XX000: a bug."
          action: "Find the query or load in the gateways' logs."
      - alert: GeoquiltQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(geoquilt_query_seconds_bucket[10m]))) > 90
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "the slowest 1% of queries take over 90 seconds"
          description: "The slowest 1% miss the 90-second target."
          action: "Look at system.queries, and for a worker with a high tasks_per_core; else add workers."
