# A lighthouse that was rolled back held up every change

**Found by** a tester, a model, by reading.

**How it showed.** The authority waits for each lighthouse's copy of its records, which a Nebula does not keep. The advice, to revoke it or take it out of the rules, would have ended a working lighthouse.

**Cause.** The manual's rollback lacked a step for lighthouses.

**Fix.** The manual has it, and `fleet export` says it for such a host: start the authority once with `--trust-database`. This is a step for the operator, and not automatic.

**Tried or considered.** The authority cannot tell a rollback from a lighthouse that was exported as a precaution and is now down. Giving up its ledger by itself could lose confirmed changes at a restore.

**Test.** `TestAFleetGoesOnWithoutALighthouseThatIsRolledBack`.
