# Partly open: a restore with no ledger's word forgets running ephemeral hosts

> **Open: traffic stays down.** A restore with `--trust-database` forgets running ephemeral hosts that expired in the outage. Join them again.

**Found by** a tester, a model. It is what [the fix for other restores](restore-forgets-running-spot-hosts.md) left.

**How it showed.** An ephemeral host whose certificate lapsed in the outage had to join again, if the restore needed `--trust-database`, or a lighthouse or the last authority ran 0.2.0.

**Cause.** Nothing then said whether the host had been revoked and forgotten since the backup, or its address leased again.

**Fix, beside 0.2.0.** We had believed that a ledger which goes by its own clock says nothing. But it drops rows only as it is written to, and then all that have lapsed. So it has dropped none that lapses after one which it still has.
That time, or that of its latest row if later, takes the place of the authority's note. With a real 0.2.0 as lighthouse, and as the last authority too, a host then outlasted an outage of 345 s, and a revoked one was forgotten.

**Still open** after `--trust-database`: the ledger that is missing may have had the only word of a revocation. A lighthouse on 0.2.0 also drops the lapsed rows as it is filled again, so a second restore before those hosts renew forgets them.

**Tried or considered.** A plain grace [revived a revoked host](outage-forgets-running-spot-hosts.md). A policy could carry the time up to which hosts were forgotten, but a revoked host would hand back an old one.

**Tests.** `TestALedgerThatGoesByItsOwnClockShowsWhichSpotHostsAreForgotten` and `TestWhatALedgersRowsShowOfThoseThatItHasDropped`. `TestTrustDatabaseForgetsNoEphemeralHostThatLapsedInTheOutage` is an expected failure.
