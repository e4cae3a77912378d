# Commands acted on a database that had not caught up

**Found by** a tester, which is a model. Script: `ledger-commands-believe-the-backup`.

**How it showed.** `fleet policy` printed the backup's rules, and publishing them opened a closed port. `revoke` marked only a name's earlier key.

**Cause.** Only some commands waited, and none checked inside its transaction.

**Fix.** Printing and publishing rules wait, and check as they read or write. A revocation keeps its names, which are applied again until the database has caught up. One for an unknown host or token waits, and says why.

**Tried or considered.** Refusing `revoke` meanwhile would let one dead lighthouse keep a thief in. A backup does not keep the names, as by its restore they may be other hosts'.

**Cost.** `fleet policy` needs a running authority.

**Test.** `TestNoCommandBelievesABackup`.
