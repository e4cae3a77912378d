# Exported rules admit too much on a gateway before Nebula 1.9

**Found by** a developer, a model, while fixing [the rules for later releases](exported-rules-lean-on-defaults.md).

**How it showed.** On a 1.6.1 gateway, a shared rule for its own port opens that port on its LAN, and the other way round. By Nebula's documented rules, and not tried, 1.7 and 1.8 also admit every peer to that port.

**Cause.** Nebula 1.6 has no `local_cidr`, and 1.7 and 1.8 take it as one more way to match. No file can say what the rule means to them, and a version 1 certificate does not tell them from 1.9.

**Fix.** Open. `fleet export` warns for each version 1 gateway that gets a rule. Upgrade it, or export with `fleet.shared_rules: false` in `--config` and write its rules by hand.

**Tried or considered.** Refusing every version 1 gateway until its release is named would also stop the revocations of those on 1.9, for which the file is right. We looked for a value that only the older releases refuse, so that they would fail closed, and found none.

**Test.** `TestEachNebulaReadsExportedRulesAsLanewayDoes`, as an expected failure.
