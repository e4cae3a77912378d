# A row that was 30 days old seemed to have been rolled back

**Found by** a model, by reading, while it made a repeated join wait for its own row.

**How it would show.** `fleet export` of a host whose row had not changed for 30 days ended with "the database has gone back to an earlier state", every time. A host that had missed a new certificate for that long was not sent it until its next renewal.

**Cause.** Both wait for the row's latest change to be confirmed, and first ask whether the database includes it. The list of changes keeps 30 days.

**Fix.** The latest change of each row counts too.

**Test.** `TestARowThatIsMonthsOldHasNotBeenRolledBack`.
