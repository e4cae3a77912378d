# A removed CA still matched its `ca_name` rule

**Found by** the `guards` tester, a model. Script: `guards-removed-ca-still-matches-its-name`. Promises S2 and N11.

**How it showed.** Under `pki.disconnect_invalid: false` a tunnel outlives its CA's removal. Its host could still open connections that only
a rule with that CA's name allowed. Nebula keeps the tunnel too, and refuses them.

**Cause.** The firewall kept the CA's name from the handshake. Nebula looks it up in the present pool.

**Fix.** The policy holds the present CAs' names by fingerprint. They are part of its digest, or open flows would not be judged again.
`ca_sha` still matches such a peer, as in Nebula.

**Tests.** `TestARemovedCAMatchesNoName` and `TestAgreesWithModel`, in `internal/firewall`.
