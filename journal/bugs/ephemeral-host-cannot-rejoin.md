# An ephemeral host could not join again after `--trust-database`

**Found by** a tester, a model, by reading.

**How it showed.** `fleet status` told a host whose join the backup lacked to join again. Its own ephemeral token was refused, so it expired.

**Cause.** An ephemeral token adopts no host, since that would give a lasting address away. A forgotten ephemeral host looked like any other.

**Fix.** It may adopt a host that has not joined, and whose certificates are all as short as the token's. A certificate signed by hand for so short a time passes too.

**Test.** `TestAnEphemeralHostJoinsAgainAfterTrustDatabase`.
