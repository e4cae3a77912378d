# Each rule fires for the instance "bad", and for none of the near misses beside it.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="laneway",instance="bad"}', values: 0x5}
      - {series: 'up{job="laneway",instance="blip"}', values: 1 1 1 0 1}
    alert_rule_test:
      - alertname: LanewayDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, job: laneway}
            exp_annotations: {summary: "Laneway on bad is stopped, frozen or unreachable."}

  - interval: 1m
    input_series:
      - {series: 'laneway_problem{instance="bad",check="certificate",severity="warning"}', values: 1x12}
      - {series: 'laneway_problem{instance="other",check="lane_loss",severity="warning"}', values: 1x12}
    alert_rule_test:
      - alertname: LanewayCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, check: certificate}
            exp_annotations: {summary: "The certificate of bad expires soon. Renew it and reload."}

  - interval: 1m
    input_series:
      - {series: 'laneway_certificate_ttl_seconds{instance="bad"}', values: 120-60x5}
      - {series: 'laneway_certificate_ttl_seconds{instance="good"}', values: 9000-60x5}
    alert_rule_test:
      - alertname: LanewayCertificateExpired
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "The certificate of bad has expired, so peers refuse it."}

  - interval: 1m
    input_series:
      - {series: 'laneway_lighthouses{instance="bad"}', values: 2x5}
      - {series: 'laneway_lighthouses_connected{instance="bad"}', values: 0x5}
      - {series: 'laneway_lighthouses{instance="lighthouse"}', values: 0x5}
      - {series: 'laneway_lighthouses_connected{instance="lighthouse"}', values: 0x5}
    alert_rule_test:
      - alertname: LanewayNoLighthouse
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "bad reaches no lighthouse, so it cannot find new peers."}

  - interval: 1m
    input_series:
      - {series: 'laneway_lighthouses{instance="bad"}', values: 2x20}
      - {series: 'laneway_lighthouses_connected{instance="bad"}', values: 1x20}
      - {series: 'laneway_lighthouses{instance="good"}', values: 2x20}
      - {series: 'laneway_lighthouses_connected{instance="good"}', values: 2x20}
      - {series: 'laneway_lighthouses{instance="cut-off"}', values: 2x20}
      - {series: 'laneway_lighthouses_connected{instance="cut-off"}', values: 0x20}
    alert_rule_test:
      - alertname: LanewayLighthouseMissing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "bad reaches only some of its lighthouses."}

  - interval: 1m
    input_series:
      - {series: 'laneway_reload_refused{instance="bad"}', values: 1x7}
      - {series: 'laneway_reload_refused{instance="mended"}', values: 1 1 0x5}
    alert_rule_test:
      - alertname: LanewayReloadRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "bad refused its new configuration, and may not survive a restart."}

  - interval: 1m
    input_series:
      - {series: 'laneway_lanes{instance="bad",state="down"}', values: 2x12}
      - {series: 'laneway_lanes{instance="healed",state="down"}', values: 0x9 2 0 0}
      - {series: 'laneway_lanes{instance="healed",state="up"}', values: 8x12}
    alert_rule_test:
      - alertname: LanewayLanesDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, state: down}
            exp_annotations: {summary: "bad has lanes that find no working path."}

  - interval: 1m
    input_series:
      - {series: 'laneway_failovers_total{instance="bad"}', values: 0+10x25}
      - {series: 'laneway_failovers_total{instance="one-outage"}', values: 0x19 900x5}
    alert_rule_test:
      - alertname: LanewayPathsFlapping
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "Paths from bad keep failing."}

  - interval: 1m
    input_series:
      - {series: 'laneway_handshakes_timed_out_total{instance="bad"}', values: 0+5x25}
      - {series: 'laneway_handshakes_completed_total{instance="bad"}', values: 0+1x25}
      - {series: 'laneway_handshakes_timed_out_total{instance="busy"}', values: 0+5x25}
      - {series: 'laneway_handshakes_completed_total{instance="busy"}', values: 0+100x25}
    alert_rule_test:
      - alertname: LanewayHandshakesFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "Most handshakes from bad get no answer."}

  - interval: 1m
    input_series:
      - {series: 'laneway_drops_total{instance="bad",reason="socket_full"}', values: 0+60000x20}
      - {series: 'laneway_packets_total{instance="bad",direction="rx"}', values: 0+600000x20}
      - {series: 'laneway_drops_total{instance="busy",reason="socket_full"}', values: 0+60000x20}
      - {series: 'laneway_drops_total{instance="busy",reason="in_no_rule"}', values: 0+6000000x20}
      - {series: 'laneway_packets_total{instance="busy",direction="rx"}', values: 0+60000000x20}
    alert_rule_test:
      - alertname: LanewayOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "bad drops over 1% of its packets for want of CPU or buffers. Run laneway doctor."}

  - interval: 1m
    input_series:
      - {series: 'laneway_drops_total{instance="bad",reason="bad_tag"}', values: 0+6000x20}
      - {series: 'laneway_drops_total{instance="good",reason="replay"}', values: 0+6000x20}
    alert_rule_test:
      - alertname: LanewayForgedPackets
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, reason: bad_tag}
            exp_annotations: {summary: "bad receives corrupt or forged packets (bad_tag)."}

  - interval: 1m
    input_series:
      - {series: 'laneway_problem{instance="bad",check="table_full"}', values: 1x12}
      - {series: 'laneway_problem{instance="bad",check="lane_loss"}', values: 1x12}
      - {series: 'laneway_problem{instance="other",check="path_mtu"}', values: 1x12}
    alert_rule_test:
      - alertname: LanewayTableFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, check: table_full}
            exp_annotations: {summary: "bad has a full table, and turns something away. Run laneway status."}
      - alertname: LanewayPathLosing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, check: lane_loss}
            exp_annotations: {summary: "A path of bad loses 5% or more, and is not seen to be full."}

  - interval: 30s
    input_series:
      - {series: 'laneway_problem{instance="bad",check="lane_loss"}', values: 1x24}
      - {series: 'laneway_problem{instance="blips",check="lane_loss"}', values: 1 1 stale 1 stale _ 1 1 stale 1 1 stale _ 1 1 stale 1 1 stale 1 1 stale 1 1}
    alert_rule_test:
      - alertname: LanewayPathLosing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, check: lane_loss}
            exp_annotations: {summary: "A path of bad loses 5% or more, and is not seen to be full."}

  - interval: 1m
    input_series:
      - {series: 'laneway_host_info{job="farm",instance="good",blocklist="new",authorities="b"}', values: 1x35}
      - {series: 'laneway_blocklist_entries{job="farm",instance="good"}', values: 2x35}
      - {series: 'laneway_authorities_issued_timestamp_seconds{job="farm",instance="good"}', values: 200x35}
      - {series: 'laneway_host_info{job="farm",instance="bad1",blocklist="old",authorities="b"}', values: 1x35}
      - {series: 'laneway_blocklist_entries{job="farm",instance="bad1"}', values: 1x35}
      - {series: 'laneway_authorities_issued_timestamp_seconds{job="farm",instance="bad1"}', values: 200x35}
      - {series: 'laneway_host_info{job="farm",instance="bad2",blocklist="old",authorities="b"}', values: 1x35}
      - {series: 'laneway_blocklist_entries{job="farm",instance="bad2"}', values: 1x35}
      - {series: 'laneway_authorities_issued_timestamp_seconds{job="farm",instance="bad2"}', values: 200x35}
      - {series: 'laneway_host_info{job="farm",instance="bad3",blocklist="new",authorities="a"}', values: 1x35}
      - {series: 'laneway_blocklist_entries{job="farm",instance="bad3"}', values: 2x35}
      - {series: 'laneway_authorities_issued_timestamp_seconds{job="farm",instance="bad3"}', values: 100x35}
      - {series: 'laneway_host_info{job="farm",instance="bad4",blocklist="old",authorities="a"}', values: 1x35}
      - {series: 'laneway_blocklist_entries{job="farm",instance="bad4"}', values: 1x35}
      - {series: 'laneway_authorities_issued_timestamp_seconds{job="farm",instance="bad4"}', values: 100x35}
      - {series: 'laneway_host_info{job="office",instance="apart",blocklist="none",authorities="c"}', values: 1x35}
      - {series: 'laneway_blocklist_entries{job="office",instance="apart"}', values: 0x35}
    alert_rule_test:
      - alertname: LanewayMissedPush
        eval_time: 31m
        exp_alerts:
          - exp_labels: {instance: bad1, severity: warning, job: farm}
            exp_annotations: {summary: "bad1 lacks the longest blocklist or the newest CAs of its fleet."}
          - exp_labels: {instance: bad2, severity: warning, job: farm}
            exp_annotations: {summary: "bad2 lacks the longest blocklist or the newest CAs of its fleet."}
          - exp_labels: {instance: bad3, severity: warning, job: farm}
            exp_annotations: {summary: "bad3 lacks the longest blocklist or the newest CAs of its fleet."}
          - exp_labels: {instance: bad4, severity: warning, job: farm}
            exp_annotations: {summary: "bad4 lacks the longest blocklist or the newest CAs of its fleet."}

  # A shorter blocklist reaches "done", and never "missed". In the office, one of the same length does.
  - interval: 1m
    input_series:
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="long",authorities="a"}', values: 1x4 stale}
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="short",authorities="a"}', values: _x5 1x195}
      - {series: 'laneway_blocklist_entries{job="farm",instance="done"}', values: 2x4 1x195}
      - {series: 'laneway_host_info{job="farm",instance="missed",blocklist="long",authorities="a"}', values: 1x200}
      - {series: 'laneway_blocklist_entries{job="farm",instance="missed"}', values: 2x200}
      - {series: 'laneway_host_info{job="office",instance="a",blocklist="one",authorities="a"}', values: 1x200}
      - {series: 'laneway_host_info{job="office",instance="b",blocklist="other",authorities="a"}', values: 1x200}
      - {series: 'laneway_blocklist_entries{job="office",instance="a"}', values: 1x200}
      - {series: 'laneway_blocklist_entries{job="office",instance="b"}', values: 1x200}
    promql_expr_test:
      - expr: count by (alertname, job, instance) (ALERTS{alertstate="firing"})
        eval_time: 190m
        exp_samples:
          - {labels: '{alertname="LanewayBlocklistsDiffer",job="farm"}', value: 1}
          - {labels: '{alertname="LanewayBlocklistsDiffer",job="office"}', value: 1}

  # A host is revoked, admitted and revoked again, and the last push reaches one host.
  - interval: 1m
    input_series:
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="long",authorities="a"}', values: 1x4 stale _x4 1x45}
      - {series: 'laneway_host_info{job="farm",instance="done",blocklist="short",authorities="a"}', values: _x5 1x4 stale}
      - {series: 'laneway_blocklist_entries{job="farm",instance="done"}', values: 1x4 0x4 1x45}
      - {series: 'laneway_host_info{job="farm",instance="missed",blocklist="long",authorities="a"}', values: 1x4 stale}
      - {series: 'laneway_host_info{job="farm",instance="missed",blocklist="short",authorities="a"}', values: _x5 1x50}
      - {series: 'laneway_blocklist_entries{job="farm",instance="missed"}', values: 1x4 0x50}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LanewayMissedPush",alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{instance="missed"}', value: 1}]
