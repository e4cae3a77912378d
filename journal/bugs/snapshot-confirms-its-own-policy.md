# A machine that had gone back confirmed its own old policy

**Found by** a tester, which is a model. Script: `v1-restored-authority-confirms-old-policy`.

**How it showed.** A snapshot took the database and the first lighthouse's ledger back together, while the second was off. The authority confirmed a starting server, which admitted a revoked host.

**Cause.** A ledger beside the database was no second copy of a change, but could still vouch for that database.

**Fix.** If a ledger is kept elsewhere, the authority tells no host that its policy is the newest until such a one has answered.

**Cost.** If the first machine restarts while every other lighthouse is dead, hosts that start wait until one returns, is revoked or is waived.

**Test.** `TestALedgerBesideTheDatabaseConfirmsNoHostsPolicy`.
