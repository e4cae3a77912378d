# Gossip stopped once a host had regained a group

**Found by** a tester, a model. Script: `t-ops-regained-group-stops-gossip`.

**How it showed.** `cert sign` took a group away, and `fleet groups` gave it back. A host that could not reach the authority then refused every later policy, so a closed port stayed open.

**Cause.** The first certificate was blocked only for as long as it exceeded the grant, so its entry left early. A host [takes that for a lost revocation](higher-serial-drops-a-revocation.md).

**Fix** (`PutHost` in `fleet/store`). An entry that has been published stays until it lapses. Hosts that had seen it went on refusing the certificate anyway, and its holder is given another.

**Test.** `TestACertificateStaysOnTheBlocklistWhenItsGroupIsGivenBack`.
