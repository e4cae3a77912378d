# A late lighthouse undid `--trust-database`

**Found by** a tester, a model: `v2-late-lighthouse-undoes-trust-database`. It came with [the rounds](../fleet-rounds.md).

**How it shows.** One lighthouse is gone for good, and a restored authority runs with the flag. Another returns late, with changes that the backup lacks. Grants then wait for the dead one again.

**Cause.** Any ledger that showed the database to be old cancelled every waiver. That was meant for a snapshot which has a waiver that ended later.

**Fix.** A waiver has the number of the change at which it was made. Only an unseen row with a higher number cancels it, since only such a row can come from a history in which the lighthouse returned.
Keeping the waivers in the running authority was the first idea. The manual says to run with the flag once, so a restart would have brought the bug back.

**The opposite mistake,** found by reading: a waived lighthouse that returned changed no row. A snapshot from between then went on without the only ledger that had a withdrawal.
Its return is now a change, and it counts once an earlier ledger has stored that, as a new lighthouse does.

**Limit.** If the late ledger tells of a lighthouse that the backup never knew, that one is waited for.

**Tests.** `TestTrustDatabaseOutlastsAnotherLighthousesReturn`, `TestASnapshotsWaiverEndsIfItsLighthouseHasReturnedSince`.
