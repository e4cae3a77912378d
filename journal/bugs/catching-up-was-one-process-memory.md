# Each authority decided alone whether the database had caught up

**Found by** a tester, which is a model. Scripts: `ledger-replica-is-trusted-at-once`, `ledger-each-authority-must-hear-all`.

**How it showed.** An authority that had been cut off with the replica signed as soon as that was promoted: an address went twice, and spent tokens worked. Where each lighthouse reached only its own site's authority, neither ever signed.

**Cause.** A process noticed only the loss of what it had seen itself, and counted only the answers that it had heard.

**Fix.** The [round](../fleet-rounds.md) is in the database, and is void once PostgreSQL's start time or the table's identity differs.

**Tried or considered.** The timeline does not change when a copy of the data directory is started. A round after each gap in contact would let any blip stop grants while a lighthouse is dead.

**Cost.** A plain restart of PostgreSQL waits for every lighthouse too.

**Test.** `TestAnotherRunOfPostgresWaitsForEveryLedger`, `TestEachLighthouseMayAnswerAnotherAuthority`.
