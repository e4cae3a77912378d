# A shorter blocklist reached "done" while Prometheus was down. This passes while the alert names that host, which is the wrong one.
rule_files: [../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="short",authorities="a"}', values: 1x60}
      - {series: 'laneway_blocklist_entries{job="farm",instance="done"}', values: 1x60}
      - {series: 'laneway_host_info{job="farm",instance="missed",blocklist="long",authorities="a"}', values: 1x60}
      - {series: 'laneway_blocklist_entries{job="farm",instance="missed"}', values: 2x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LanewayMissedPush",alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{instance="done"}', value: 1}
