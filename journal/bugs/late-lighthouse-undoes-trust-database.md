# Open: a late lighthouse undoes `--trust-database`

**Found by** a tester, a model: `v2-late-lighthouse-undoes-trust-database`. It came with [the rounds](../fleet-rounds.md).

**How it shows.** One lighthouse is gone for good, and a restored authority runs with the flag. Another returns late, with changes that the backup lacks. Grants then wait for the dead one again.

**Cause.** `Suspect` cancels every waiver once a ledger shows that the database was old.

**Not tried.** Keeping the waivers for as long as that authority runs. The refusal says to run it with the flag again, and the manual names the case.

**Test.** `TestTrustDatabaseOutlastsAnotherLighthousesReturn`, as an expected failure.
