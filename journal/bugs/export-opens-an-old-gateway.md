# Exported rules admitted too much on a gateway before Nebula 1.9

> **Open: someone is let in.** A gateway on Nebula 1.7 or 1.8 refuses exported rules at a start, but admits too much by them after a SIGHUP. Run `nebula -test` first.

**Found by** a developer, a model, while fixing [the rules for later releases](exported-rules-lean-on-defaults.md).

**How it showed.** On a 1.6.1 or 1.8.2 gateway, a shared rule for its own port opened that port on its LAN. By their source, 1.7 and 1.8 also admit every peer to it.

**Cause.** Nebula 1.6 has no `local_cidr`, and 1.7 and 1.8 take it as one more way to match. No file can say what the rule means to them, and a version 1 certificate does not tell them from 1.9.

**Fix.** Only the gateway knows its release, so the file has the old ones refuse it. We had looked for such a value among the rules, found none, and settled for a warning. Listing the keys that each release reads gave one.

| In the file | 1.6 | 1.7 and 1.8 | From 1.9, and Laneway |
|---|---|---|---|
| `local_range` with the reason as its text | No start | No start, and it quotes the reason | Ignored |
| A rule with only `local_cidr: 255.255.255.255/32`, for TCP | No start, and a reload keeps the old firewall | Admits nothing | Admits nothing |

**Cost.** An old gateway that is restarted with the file stays down. `fleet export` warns of that, and `nebula -test` shows it beforehand. Laneway 0.2.0 warns of the text in `local_range`.

**Still open.** 1.7 and 1.8 read `local_range` only at a start, so a SIGHUP with no `nebula -test` still puts the rules in force. It is the only key that 1.8.2 reads and 1.9.5 does not, and we found no rule that only 1.8.2 refuses.

A second comparison of their `firewall.go` found none either. The [merge key that parts releases](nameless-export-stops-old-nebula.md) is no help, as 1.8 and 1.9 share a YAML library.

**Not chosen.** Refusing every version 1 gateway until its release is named would also stop the revocations of those on 1.9, for which the file is right. Nebula's rules only allow, so none can be written that only the newer releases match.

**Tests.** `TestANebulaThatWouldMisreadAGatewaysRulesRefusesThem` runs 1.6.1 and 1.8.2, and expects the failure at the latter's reload. It takes over the 1.6.1 gateway from `TestEachNebulaReadsExportedRulesAsLanewayDoes`.
