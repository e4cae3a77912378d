# After an upgrade a host took its NAT sessions twice

**Found by** the `nat` tester, a model: `nat-upgrade-passes-session-bound`.

**How it showed.** A client that is promised to need 53 sessions held 70 to 82 after `laneway upgrade`, and 62 to 66 after its server's restart.

**Cause.** Each tunnel began at a random place in the pool, and the count of sessions was not handed over.

**Fix.** Where either end's NAT changes ports, that place follows from the peer's address (`fixOrder`), so a new tunnel or process takes the same sessions. The count is handed over.

**Not chosen.** Handing the place over, which does nothing for a restart.

**What is left.** The upgrade from 0.2.0 takes new sessions once.

**Test.** `TestNATSessionsOutlastAnUpgradeOrARestart`. Only the client's upgrade failed in it before.
