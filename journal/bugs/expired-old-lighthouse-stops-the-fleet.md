# An expired 0.2.0 lighthouse stopped an upgraded fleet's grants

**Found by** a tester, a model: `v2-expired-old-lighthouse-stops-the-fleet`. It came with [the rounds](../fleet-rounds.md).

**How it shows.** The authority is upgraded, and the only lighthouse whose ledger counts is not. If that is off past its expiry, it cannot start, and grants stop. Once upgraded, it starts.

**Cause.** The authority gives out no certificate until a ledger has it, and 0.2.0 stores nothing until it has a valid certificate.

**Fix.** Such a lighthouse is sent a stopgap: a certificate of 5 minutes with no groups. It starts, stores the ledger, and then gets its renewal.
It has no groups because only its own ledger may know of its demotion. It waits for every other lighthouse that is not stranded too, because one may know of its revocation.
Giving out the real renewal was dropped: a restore could forget that for a year.

0.2.0 also asks only once. So an expired host is no longer sent a new policy a few milliseconds ahead of its certificate.

**Cost.** That start takes 3 s. A restore within the 5 minutes can forget the stopgap.

**Tests.** `TestAnExpiredLighthouseThatOffersNoLedgerIsRenewed`, `TestAnExpiredLighthouseGetsNothingWhileAnotherMayKnowItRevoked`, and with the real 0.2.0, `TestAnExpiredLighthouseOfTheLastReleaseStartsUnderOurAuthority`.
