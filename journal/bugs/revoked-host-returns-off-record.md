# A revoked host was adopted with an earlier key

> **Open: someone is let in.** Nebula and 0.2.0 hosts know only fingerprints, so `fleet revoke` and `fleet groups` miss a certificate that is not on record. `fleet rotate-ca` ends those.

**Found by** a model, in [a review of the fleet](../checks/fleet-review.md).

**How it showed.** After `fleet revoke`, the machine joined with a token and an earlier key, whose certificate `nebula-cert` had signed and not kept. It was renewed from then on.

**Cause.** `revoke` marks the keys on record, and adoption took any other that the CA had signed.

**Fix.** A key that is not on record is refused at a revoked host's address. A copy of its certificate in the CA's directory overrides that.

**What that left.** Hosts blocked by fingerprint alone, so they admitted such a certificate until it expired. At another address it could still be adopted.

**Second fix.** The policy also describes each host that `fleet revoke` has named: its keys, names and addresses, and the time. A joined host refuses any certificate of the fleet's CAs
that has one of those keys, or that had begun by then with such a name or address. Adoption refuses the name too.

**Tried or considered.**

- Going by the time alone. Our certificates are backdated by 5 minutes, so a machine that joined again at once would be refused. Moving the time back instead spares whatever `nebula-cert` signed in those minutes.
  So the policy names the keys on record that have succeeded to such a name or address.
- Doing the same for entries of `blocklist.yml`. One may name only a key that was replaced, and a successor that is not on record would be cut off.

**Cost.** About 170 bytes of policy for each revoked key, for the latest 1,000, until the CA of their time is retired. A host that takes a revoked one's name within 5 minutes is admitted only by peers that have the next policy.

**Limits.** Nebula and 0.2.0 hosts know only fingerprints. A certificate that shares no key, name or address with the revoked host cannot be told from another machine's.
Revocations that 0.2.0 made, or that only a host's policy has brought back, need `fleet revoke` once more.

**Tests.** `TestARevokedHostDoesNotReturnWithAKeyThatIsOffRecord`, `TestRevocationCoversCertificatesThatAreNotOnRecord`.
`TestNebulaRefusesARevokedHostsCertificateThatIsNotOnRecord` expects the failure that is left.
