# The move to PostgreSQL left a second database in use

**Found by** a tester, which is a model. Scripts: `ledger-move-to-postgresql-drops-commands`, `ledger-restore-leaves-postgresql`.

**How it showed.** A withdrawal and a revocation during the move were lost, with no fault. A restored authority went on alone on SQLite, and a token for one host admitted two.

**Cause.** Nothing marked `fleet.db` as a copy, and a backup forgot the URL.

**Fix.** A row says where the fleet lives, and an SQLite file that says PostgreSQL refuses every transaction. It is written before the copy, and ledgers carry it, so a backup from before the move learns of it too. A command waits for the move to end. A backup keeps the URL, and `--database fleet.db` is the way back.

**Tried or considered.** A lock held through the move ends with a crash, and the writers that it held up would go on in the old file.

**Test.** `TestNoCommandWritesToADatabaseThatHasMoved`, `TestARestoredAuthorityStaysWithPostgres`, `TestABackupFromBeforeTheMoveLearnsOfIt`.
