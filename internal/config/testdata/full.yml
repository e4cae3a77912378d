# Every key, with a value other than its default wherever the other keys allow one.
pki:
  ca: ca.crt
  cert: host.crt
  key: host.key
  blocklist:
    - abababababababababababababababababababababababababababababababab
  disconnect_invalid: false
  initiating_version: 2
static_host_map:
  "10.0.0.2": lh.example.com:1
  "10.0.0.1": ["192.0.2.1:4242", "[2001:db8::1]:4243"]
static_map:
  cadence: 1m
  lookup_timeout: 1s
  network: ip
lighthouse:
  am_lighthouse: false
  hosts:
    - 10.0.0.1
  interval: 60
  serve_dns: false
  dns: {host: 127.0.0.1, port: 5353, suffix: .farm.internal.}
  remote_allow_list:
    172.16.0.0/12: false
  remote_allow_ranges:
    10.0.0.0/28: {192.0.2.0/24: true}
  local_allow_list:
    interfaces: {"eth.*": true}
    192.0.2.0/24: true
  advertise_addrs: ["198.51.100.1:0"]
  calculated_remotes:
    10.0.0.0/24: [{mask: 192.0.2.0/24, port: "4242"}]
listen:
  host: "[::]"
  port: 4242
  batch: 32
  read_buffer: 1000
  write_buffer: 2000
  send_recv_error: private
  accept_recv_error: never
  so_mark: 0x10
  ecn: false
  dscp: af41
  rate_caps: [{range: 198.51.100.0/24, rate: 200 Mbit/s}]
  gso: false
  gro: false
routines: 4
cipher: chachapoly
preferred_ranges: [192.0.2.0/24]
punchy: {punch: true, respond: true, delay: 2s, respond_delay: 3s, target_all_remotes: true}
relay: {relays: [10.0.0.2], am_relay: false, use_relays: false, tcp_listen: 443, tcp_remotes: {10.0.0.2: "relay.example.org:443"}}
tun:
  disabled: false
  dev: lw0
  mtu: 1440
  tx_queue: 5000
  drop_local_broadcast: true
  drop_multicast: true
  routes:
    - {route: 10.0.0.0/25, mtu: "8800"}
  unsafe_routes:
    - route: 172.16.0.0/24
      via: 10.0.0.9
    - route: 0.0.0.0/0
      via: [{gateway: 10.0.0.8, weight: 3}, {gateway: 10.0.0.9}]
      mtu: 1200
      metric: 100
      install: false
  use_system_route_table: true
  use_system_route_table_buffer_size: 4096
  tso: false
  uso: false
  tunnel_gso: true
  steering: false
handshakes: {try_interval: 50ms, retries: 20}
timers: {connection_alive_interval: 2, pending_deletion_interval: 3, requery_wait_duration: 4s}
counters: {try_promote: 11, requery_every_packets: 12}
tunnels: {drop_inactive: true, inactivity_timeout: 1h}
firewall:
  inbound:
    - port: 200-901
      proto: tcp
      groups: [a, b]
      local_cidr: 172.16.0.0/24
      ca_name: ca
  outbound:
    - {port: any, proto: any, host: any}
  inbound_action: reject
  outbound_action: reject
  default_local_cidr_any: true
  conntrack: {tcp_timeout: 1m, udp_timeout: 2m, default_timeout: 3m}
logging: {level: debug, format: json, disable_timestamp: true, timestamp_format: "15:04"}
stats:
  peers: files-*
  type: prometheus
  interval: 10s
  host: 127.0.0.1:2003
  protocol: udp
  prefix: p
  listen: 127.0.0.1:9242
  path: /metrics
  namespace: "n"
  subsystem: s
  message_metrics: true
  lighthouse_metrics: true
traffic:
  classes: [{group: render, proto: tcp, port: 2049, class: bulk}]
lanes: {give_way: true, windows: true, stripe: true, early_ack: true, links: {use: wg0, backup: [eth1, "wwan*"], never: eth0.7}, nat: {sessions: 200, scan: 0}, count: 16, open: always, ports: 50000-50127}
control: {socket: /run/x.sock}
local_api:
  control: {enabled: false, socket: /run/c.sock, group: ops}
  info: {enabled: true, socket: /run/i.sock, group: 33, socket_mode: "0666"}
state: {dir: /srv/state}
fleet:
  policy: pinned
  authorities: ["fleet.example.org:4280"]
  shared_rules: false
  admit_unconfirmed: true
userspace:
  enabled: true
  socks5: 1080
  http_proxy: ":3128"
  password: <hidden> # so that what -test shows loads as the same
  forward: ["8445:files-a:445"]
  expose: ["53:5353/udp"]
