# Open: a restore with no ledger's word forgets running ephemeral hosts

**Found by** a tester, a model. It is what [the fix for other restores](restore-forgets-running-spot-hosts.md) left.

**How it shows.** An ephemeral host whose certificate lapsed in the outage must join again, if the restore needs `--trust-database`, or a lighthouse or the last authority ran 0.2.0.

**Cause.** Nothing then says whether the host was revoked and forgotten since the backup, or its address leased again.

**Tried or considered.** A plain grace [revived a revoked host](outage-forgets-running-spot-hosts.md). A policy could carry the time up to which hosts were forgotten, but a revoked host would hand back an old one.

**Test.** `TestTrustDatabaseForgetsNoEphemeralHostThatLapsedInTheOutage`, an expected failure.
