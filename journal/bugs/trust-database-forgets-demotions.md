# `--trust-database` forgot demotions and revoked machines that hosts knew of

**Found by** a model, by reading. The tests below then showed each part.

**How it showed.** After a restore with no ledger, a demoted host was renewed with `admin`, if its certificate in the backup had expired.
Certificates of revoked and demoted machines that were not on record were admitted again, and could join. A revoked host's sound successor was refused.
A host also took, by gossip, an old database's policy that lacked a revoked machine or the end of another CA.

**Cause.** The policy had gained `expelled`, `successors` and `grants`, and the code that takes a policy back did not read them. The host's check of gossip missed `expelled` and `dropped`.

**Fix.** They go into the hosts' rows. What concerns a machine with no row is kept as hearsay, which later policies repeat, and which moves into a row once there is one.
A policy says when each other CA was added, so a host can tell one that is trusted again from one whose drop was lost.

**Grants that gossip lacks.** A host that could not reach the authority lost a grant with the old database's next policy, if the demotion had blocked no certificate on record. It now keeps such grants until the authority confirms its policy.
The authority gets them from the ledgers, or any host that still has the earlier policy.

Refusing that policy was not chosen. A host cannot tell a lost grant from one of a machine that a blocklist has revoked since, and it would [stop gossip after a rollback](authority-rollback-stops-gossip.md).
We first accepted that such a host would refuse that machine's next key, if it was signed within 5 minutes and had another group. A tester, a model, met that at once (`v-fleet-kept-grant-refuses-a-new-key`).
`cert sign` now gives that key a later grant.

**Tests.** `TestGossipUndoesNoDemotion`, `TestTheGrantOfAListedKeySparesTheMachinesNextOne`, `TestTrustDatabaseUndoesNoDemotionThatAHostKnowsOf`, `TestTrustDatabaseKeepsOutTheCertificatesThatAreNotOnRecord`, `TestAPolicyFromAnOldDatabaseOnlyRevokesUntilTheAuthorityHasSeenTheHosts`.
