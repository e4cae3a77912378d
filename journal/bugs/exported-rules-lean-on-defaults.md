# Exported rules meant something else to older Nebulas

**Found by** a tester, a model. Scripts: `admin-export-opens-gateways-lan`, `admin-export-stops-nebula-1-9`.

**How it showed.** A rule for port 22 opened that port on the whole LAN behind a 1.9.5 gateway. A rule with `local_cidr: any` made 1.9.5 keep its old firewall, and then fail to start.

**Cause.** Rules were copied as Laneway reads them, which is as Nebula 1.11 does.

**Fix.** They are worked out for the host's certificate. On a host that routes for no network, a rule either covers its address or does not, so it is written with no `local_cidr` or left out. On a gateway every rule names its networks. IPv6 conditions are left out for a version 1 certificate, since 1.9 takes `::/0` for everybody.

**Tried or considered.** Writing `0.0.0.0/0` for `any` on every host would admit all peers on 1.7 and 1.8, where the key is one more way to match. Exporting `default_local_cidr_any: false` would close the LAN to a 1.9 gateway's own rules.

**Cost.** [Gateways before 1.9](export-opens-an-old-gateway.md) cannot take such rules.

**Test.** `TestEachNebulaReadsExportedRulesAsLanewayDoes`, on 1.6.1, 1.9.5, 1.10.3 and 1.11.1, and `TestExportedRulesMeanWhatTheSharedOnesDo`.
