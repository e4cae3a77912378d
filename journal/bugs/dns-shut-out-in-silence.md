# A lighthouse's DNS timed out, and nothing said why

**Found by** a tester, a model, that turned on `serve_dns` in a file from `init`.

**Cause.** That file admits only ping, and the firewall applies to our own DNS server as to any other.

**Fix.** The start, a reload, `-test` and `doctor --config` warn, and give the rule to add.

**Rejected, by reasoning.** Admitting queries without a rule: swapping the binary would show every host's name and address to peers that Nebula kept from them. Having `init` open port 53 on each lighthouse: it would expose whatever resolver runs there.

**Test.** `TestDNSThatNoRuleAdmitsDrawsAWarning`.
