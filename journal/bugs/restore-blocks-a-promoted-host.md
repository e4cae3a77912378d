# A restore blocked a host that had gained a group

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-restore-blocks-a-promoted-host`.

**How it showed.** With a lighthouse off, a restored authority blocked a sound certificate, and the host had no tunnel. With `--trust-database`, the group was silently lost.

**Cause.** The certificate was learned into an old row, which denied its new group. That was published before the round had ended, and hosts never forget an entry.
Once a policy's grants were merged, the script passed. But no policy has the grant of an ephemeral host, or one from 0.2.0, and after a failover the directory can bring the certificate first.
With `--trust-database` the grant came back, but the row kept its old certificate, which the host was then sent.

**Fix.** A database that is known to be old records such a certificate, and judges it as the round ends. A host that shows the certificate of a grant which is later than its row keeps it.

**Tried.** The first fix waited in every round, and for demotions too. A tester, a model, then kept a lost group after a plain restart with a lighthouse down (`v-fleet-lighthouse-down-lets-a-lost-group-in`).
Only an ephemeral host's certificate now waits in such a round, and a demotion never does.

That brought the failover back (`v-last-failover-blocks-a-promoted-host`, by a tester, a model): the directory is read before anything shows the database to be old.
An import now only records such a certificate, and the authority judges it just before it signs a policy. That delays no block, and the ledgers and hosts have had 2 s to speak. [One case stays open](failover-with-no-witness-blocks-a-promoted-host.md).

**Cost.** While a restored database waits for a lighthouse, a group that `nebula-cert` has added for a joined host is not yet blocked.

**Considered.** Signing anew from the policy's grant would also serve a host that has expired meanwhile. But that grant is the union over a machine's keys, and could give more than the operator chose.

**Tests.** `TestAnOldRowDoesNoHarmToAPromotedHost`, `TestAGroupThatNoLedgerHasGrantedIsBlockedAsTheRoundEnds`, `TestAnotherToolsCertificateIsJudgedWhileALighthouseIsAwaited`, `TestAFailoverBlocksNoCertificateThatALedgerExplains`, `TestAWiderCertificateInTheDirectoryIsBlockedWhileALighthouseIsDown`, `TestAnOldDatabaseBlocksNoHostForAGroup` and `TestTrustDatabaseTakesNoGroupFromARunningHost`.
