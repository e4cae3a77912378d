# `--trust-database` forgot demotions and revoked machines that hosts knew of

**Found by** a model, by reading. The tests below then showed each part.

**How it showed.** After a restore with no ledger, a demoted host was renewed with `admin`, if its certificate in the backup had expired.
Certificates of revoked and demoted machines that were not on record were admitted again, and could join. A revoked host's sound successor was refused.
A host also took, by gossip, an old database's policy that lacked a revoked machine or the end of another CA.

**Cause.** The policy had gained `expelled`, `successors` and `grants`, and the code that takes a policy back did not read them. The host's check of gossip missed `expelled` and `dropped`.

**Fix.** They go into the hosts' rows. What concerns a machine with no row is kept as hearsay, which later policies repeat, and which moves into a row once there is one.
A policy says when each other CA was added, so a host can tell one that is trusted again from one whose drop was lost.

**Not done.** A host does not check gossip for lost grants: it cannot tell one from a machine that a blocklist has revoked since. It keeps the fingerprints, and the authority gets the grant from any host that still has it.

**Tests.** `TestTrustDatabaseUndoesNoDemotionThatAHostKnowsOf`, `TestTrustDatabaseKeepsOutTheCertificatesThatAreNotOnRecord`, `TestAPolicyFromAnOldDatabaseOnlyRevokesUntilTheAuthorityHasSeenTheHosts`.
