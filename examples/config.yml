# A Laneway configuration. It is also a valid Nebula configuration.
# Only pki is required. A key that is commented out shows its default, unless it says otherwise.
# docs/configuration.md lists every key. Check a file with: laneway -config PATH -test

pki:
  # Each is a path, or PEM text after a "|".
  ca: /etc/laneway/ca.crt
  cert: /etc/laneway/host.crt
  key: /etc/laneway/host.key
  # Certificates to refuse, by the fingerprint that "laneway cert print" shows.
  blocklist: []

# Where to find the hosts that have a fixed address: overlay address, then real addresses.
static_host_map:
  "10.76.0.1": ["192.0.2.1:4242"]

lighthouse:
  # A lighthouse tells hosts where the others are. On one, set this to true and leave hosts empty.
  am_lighthouse: false
  hosts: ["10.76.0.1"]
  # Example: keep container bridges out of the addresses that this host advertises.
  #local_allow_list:
  #  interfaces:
  #    "docker.*": false

listen:
  # "[::]" listens on IPv6 too.
  host: 0.0.0.0
  # Lanes need no other port opened. A host that nobody dials can use 0, for any free port.
  port: 4242

# Keep NAT mappings open, and help a peer that cannot reach this host.
punchy:
  punch: true
  respond: true

#lanes:
#  # Example: the most lanes per peer, beside the base tunnel. The default follows demand, up to 64. 0 turns them off.
#  count: 8
#  # "always" opens them with the tunnel, not when it gets busy.
#  open: on-demand
#  # Example, for a network with stateless ACLs. The default is above the ephemeral range, from 61000 on most hosts.
#  ports: 50000-50127

tun:
  dev: laneway0
  # 1440 fills a 1500-byte IPv4 path. Use the same value on every host.
  mtu: 1300
  # Example: reach a network behind a gateway whose certificate lists it.
  #unsafe_routes:
  #  - route: 172.16.1.0/24
  #    via: 10.76.0.9

# Whatever no rule allows is dropped. Replies to an allowed packet pass.
firewall:
  outbound:
    - {proto: any, port: any, host: any}
  inbound:
    - {proto: icmp, port: any, host: any}
    - {proto: tcp, port: 22, group: admin}
    # A peer must be in all of the groups.
    - {proto: tcp, port: 2049, groups: [render, site-a]}

logging:
  level: info
  format: text

# Example: serve metrics to Prometheus.
#stats:
#  type: prometheus
#  listen: 127.0.0.1:9242
#  path: /metrics
#  interval: 10s
