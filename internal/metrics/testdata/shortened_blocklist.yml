# After five minutes a shorter blocklist reaches "done", and never "missed".
rule_files: [../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="long",authorities="a"}', values: 1x4 stale}
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="short",authorities="a"}', values: _x5 1x40}
      - {series: 'laneway_blocklist_entries{job="farm",instance="done"}', values: 2x4 1x40}
      - {series: 'laneway_host_info{job="farm",instance="missed",blocklist="long",authorities="a"}', values: 1x45}
      - {series: 'laneway_blocklist_entries{job="farm",instance="missed"}', values: 2x45}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LanewayMissedPush",alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{instance="missed"}', value: 1}]
