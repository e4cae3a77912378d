# DNS gave a replaced, revoked or other host for a name

**Found by** the `clients` tester, a model: `clients-replacement-loses-its-name`, `clients-revoked-name-outlives-upgrade`, `clients-old-name-leads-to-another-host` and `clients-removed-ca-keeps-its-names`.

**How it showed.**
- A server was replaced by one with its name. The name led to the old one once that was off, and to nothing once that was revoked.
- A name outlived a revocation that came into force by an upgrade, and the removal of its CA.
- `laneway ping db` was answered by the guest that had been given db's address.

**Cause.** The zone kept one holder for each name, and pruned on a few events. Every event that nobody had thought of left a wrong record.

**Fix** (`dns/records.go`). Every holder has a record, listed by name and by address. A query takes those that still own an address and are still trusted, and prefers a connected one, then the newer certificate, then the one first seen later.
A host that has left is judged by its whole certificate. A new name at a first address ends the old one.

Reading found two more, which this also ends. A host that left could disconnect another that shared its second address. The parent of a dotted name got NXDOMAIN, which a resolver may apply to all below it.

| Not chosen | Why |
|---|---|
| Keeping only a fingerprint and an issuer, as first planned | It misses the twin of a P-256 signature, and hosts that a fleet expels by rule |
| Keeping the parsed certificate | It would have to be encoded and parsed in an upgrade's pause |
| Judging alone, with nothing done at a reload | A revoked name would return when its entry left the blocklist, which an older test forbids |
| Deleting an ended record | A [restarted lighthouse](restarted-lighthouse-denies-live-hosts.md) could not tell a revoked name from one that it has yet to hear of |

**Cost.** A departed host's certificate is kept, handed over, and parsed at each query for it. A renamed host loses its old name at once.
Of a host that left under 0.2.0 only the fingerprint is known, so its name outlives its CA. One that left under da8302b cannot be judged, and no longer resolves.

**Tests.** `dns/holders_test.go`. All four cases were rerun on real daemons.
