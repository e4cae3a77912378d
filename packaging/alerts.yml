# Prometheus alert rules for Laneway. They use only the laneway_ series, whose
# names do not depend on stats.namespace. LanewayDown expects the job "laneway".
# Test them with: promtool test rules alerts_test.yml
groups:
  - name: laneway
    rules:
      - alert: LanewayDown
        expr: up{job="laneway"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Laneway on {{ $labels.instance }} is stopped, frozen or unreachable.

      - alert: LanewayCertificateExpiring
        expr: laneway_problem{check="certificate", severity="warning"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires soon. Renew it and reload.

      - alert: LanewayCertificateExpired
        expr: laneway_certificate_ttl_seconds <= 0
        labels: {severity: critical}
        annotations:
          summary: The certificate of {{ $labels.instance }} has expired, so peers refuse it.

      - alert: LanewayNoLighthouse
        expr: laneway_lighthouses_connected == 0 and laneway_lighthouses > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no lighthouse, so it cannot find new peers."

      - alert: LanewayLighthouseMissing
        expr: 0 < laneway_lighthouses_connected < laneway_lighthouses
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches only some of its lighthouses."

      - alert: LanewayReloadRefused
        expr: laneway_reload_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused its new configuration, and may not survive a restart."

      - alert: LanewayLanesDown
        expr: laneway_lanes{state="down"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lanes that find no working path."

      - alert: LanewayPathsFlapping
        expr: increase(laneway_failovers_total[10m]) > 50
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Paths from {{ $labels.instance }} keep failing.

      - alert: LanewayHandshakesFailing
        expr: >
          increase(laneway_handshakes_timed_out_total[10m]) > 10
          and increase(laneway_handshakes_timed_out_total[10m]) > increase(laneway_handshakes_completed_total[10m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Most handshakes from {{ $labels.instance }} get no answer.

      - alert: LanewayOverloaded
        expr: >
          sum without (reason) (rate(laneway_drops_total{reason=~"socket_full|tun_full|send_failed"}[5m]))
          > 10 + 0.01 * sum without (direction) (rate(laneway_packets_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 1% of its packets for want of CPU or buffers. Run laneway doctor."

      - alert: LanewayForgedPackets
        expr: rate(laneway_drops_total{reason=~"bad_tag|in_remote_addr"}[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives corrupt or forged packets ({{ $labels.reason }})."

      - alert: LanewayTableFull
        expr: laneway_problem{check="table_full"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a full table, and turns something away. Run laneway status."

      - alert: LanewayPathLosing
        expr: laneway_problem{check="lane_loss"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A path of {{ $labels.instance }} loses 5% or more, and is not seen to be full.

      # Nothing orders two lists if one was made by taking entries out. The alert holds itself up until they agree.
      - alert: LanewayBlocklistsDiffer
        expr: >
          count by (job) (count by (job, blocklist) (laneway_host_info)) > 1 and on (job) (
          resets(laneway_blocklist_entries[5m]) > 0
          or count by (job) (count by (job, blocklist) (laneway_host_info)) > count by (job) (count_values by (job) ("entries", laneway_blocklist_entries))
          or last_over_time(ALERTS{alertname="LanewayBlocklistsDiffer"}[1h]))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The hosts of {{ $labels.job }} have {{ $value }} different blocklists. Send the newest to all.

      # Otherwise the longest blocklist and the newest CAs are taken to be right, however few hosts have them.
      - alert: LanewayMissedPush
        expr: >
          max by (job, instance) (
          (laneway_host_info unless on (job, blocklist) topk by (job) (1, laneway_host_info * on (job, instance) group_left laneway_blocklist_entries)
          unless on (job) ALERTS{alertname="LanewayBlocklistsDiffer"})
          or (laneway_host_info unless on (job, authorities)
          topk by (job) (1, laneway_host_info * on (job, instance) group_left laneway_authorities_issued_timestamp_seconds or laneway_host_info)))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the longest blocklist or the newest CAs of its fleet."
