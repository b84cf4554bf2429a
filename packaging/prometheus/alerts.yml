# Prometheus alert rules for Keyspan. Add this file to rule_files, and scrape the agents as the job "keyspan".
groups:
  - name: keyspan
    rules:
      - alert: KeyspanAgentSilent
        # An agent whose loop is stuck answers a scrape with no metrics.
        expr: up{job="keyspan"} unless on (instance) keyspan_serving
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics. Run `keyspan doctor` there."
      - alert: KeyspanNodeNotServing
        expr: keyspan_serving == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Programs cannot run on {{ $labels.instance }}. `keyspan status` there says why."
      - alert: KeyspanShardsLost
        expr: max(keyspan_shards_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no copy left. Bring their machines back, or run `keyspan recover accept-loss`."
      - alert: KeyspanPagesLost
        expr: max(keyspan_pages_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pages are lost with a machine that had not saved them. `keyspan status` lists them."
      - alert: KeyspanLostPageKilledProgram
        expr: increase(keyspan_lost_page_faults_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A program on {{ $labels.instance }} got SIGBUS for a lost page. `keyspan status` lists the pages."
      - alert: KeyspanSlowNode
        expr: max(keyspan_nodes_relieved) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes hold no shards because they are slow. `keyspan status` says which, and why."
      - alert: KeyspanMemoryRationed
        expr: keyspan_memory_rationing > 0 or increase(keyspan_refused_page_faults_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses memory to its largest user. Remove objects, or add a node."
      - alert: KeyspanRepairHasNoRoom
        expr: keyspan_memory_refused_copies > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} copies of shards do not fit on {{ $labels.instance }}. Remove objects, or add a node."
      - alert: KeyspanQuotaNearlyUsed
        expr: keyspan_space_quota_used_bytes / keyspan_space_quota_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The key space {{ $labels.space }} has used {{ $value | humanizePercentage }} of its quota."
