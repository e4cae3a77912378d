# The firewall rule that `status PEER` printed opened the gateway's own port

**Found by** the `operator` tester, a model. Script: `operator-firewall-fix-wrong-on-gateway`. Promise O28.

**How it showed.** Added as printed, the rule left the connection to the network behind the gateway refused, and opened port 22 of the gateway itself.

**Cause.** The advice never had `local_cidr`, whose default on a gateway is its own overlay networks.

**Fix.** The rule names the local address whenever that is not one of the host's own. Looking for the same mistake found two more ways in which the
advice admitted too much. A refused later fragment of TCP or UDP, which has no port, gave `proto: any, port: any`, and gives `port: fragment`.
A peer whose certificate is named `any` gave `host: "any"`, and gives its address.

**Test.** `TestVerdictOnRefusals` in `internal/doctor`. Its first case was itself a refusal behind a gateway, and expected the wrong rule. It now has both.
