# An outage of the authority made it forget running ephemeral hosts

**Found by** a tester, which is a model. Script: `policy-outage-forgets-running-spot-hosts`.

**How it showed.** A host whose certificate had lapsed meanwhile was refused for good.

**Cause.** Rows were dropped before any host was heard.

**Fix.** They are dropped only once the authority has been able to renew for a minute.

**Tried or considered.** The first fix gave that minute after a restore too. A host that had been revoked and forgotten since the backup was then renewed, as no ledger still had its row. An old database then dropped all such rows as it caught up, which was [the next bug](restore-forgets-running-spot-hosts.md).

**Test.** `TestAnEphemeralHostOutlastsAnOutageOfTheAuthority`, `TestARestoreRevivesNoEphemeralHostThatWasRevokedAndForgotten`.
