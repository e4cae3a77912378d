# A host that `blocklist.yml` had revoked came back with its first certificate

**Found by** a tester, a model. Script: `t3-blocklisted-host-returns-by-first-certificate`.

**How it showed.** A member's present fingerprint was listed, and `fleet status` said revoked. Started with no state, it used the certificate in its `config.yml`, and was admitted.

**Cause.** An import revoked only the hosts that have files in the directory. For others it blocked the one certificate.

**Fix.** Listing any host's present certificate revokes it. That came with [the design of rights](../fleet-rights.md), before the find.

**Test.** `TestAListedCertificateRevokesEveryOtherOfItsHost`.
