# The farm's shared rules.
identities:
  - {issuer: "https://id.example.org", audience: farm, claims: {sub: [a, b], cloud: {project: 7}}, groups: [spot]}
lighthouses:
  north: ["192.0.2.1:4242"]
relays: [north]
firewall:
  inbound:
    - {proto: tcp, port: 22, host: bastion}
    - {proto: icmp, port: any, host: any}
groups:
  files:
    inbound:
      - proto: tcp
        port: 2049-2050
        groups: [render, linux]
      - {proto: udp, port: fragment, cidr: 10.42.1.0/24}
      - {proto: any, port: any, group: admin, local_cidr: 172.16.0.0/24}
      - {proto: udp, port: 53, ca_name: Laneway CA, local_cidr: any}
    outbound:
      - {proto: tcp, port: 443, group: storage}
  render:
    inbound:
      - {proto: tcp, port: 8000, group: scheduler}
