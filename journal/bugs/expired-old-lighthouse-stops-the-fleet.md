# Open: an expired 0.2.0 lighthouse stops an upgraded fleet's grants

**Found by** a tester, a model: `v2-expired-old-lighthouse-stops-the-fleet`. It came with [the rounds](../fleet-rounds.md).

**How it shows.** The authority is upgraded, and the only lighthouse whose ledger counts is not. If that is off past its expiry, it cannot start, and grants stop. Once upgraded, it starts.

**Cause.** The authority gives out no certificate until a ledger has it, and 0.2.0 stores nothing until it has a valid certificate.

**Not tried.** The refusal could say to upgrade the lighthouse. If the certificate were given out first, a restore could forget it.

**Test.** `TestAnExpiredLighthouseThatOffersNoLedgerIsRenewed`, as an expected failure. It makes the request by hand, and runs no 0.2.0.
