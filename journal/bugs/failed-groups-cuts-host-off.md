# A `fleet groups` that failed cut the host off

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-failed-groups-cuts-host-off`. By reading, `cert sign` did the same to a joined host.

**How it showed.** With the only ledger that counts unreachable or on a full disk, taking a group away exited 1. The host had no tunnel until the lighthouse returned.

**Cause.** One change blocked the old certificate and signed the new. The block was published at once, while the certificate was withheld until a ledger had it. The check before it took online for able to store.

**Fix.** Two changes. The first records the new certificate, grants any group that it adds, and takes nothing away. Once a ledger has that, the second makes it the host's and blocks the old. The host is sent it without a further wait.

**Cost.** Both commands wait for a ledger twice. One that fails halfway leaves a certificate on record that nobody has, and the groups that it adds are granted, though no certificate in use has them.

**Considered.** Confirming an empty change first only narrows the gap. Sending the certificate unconfirmed would let a revocation after a restore miss it. Making it the host's in the first step would have `fleet status` show a demotion while the old certificate still works.

**Tests.** `TestADemotionThatNoLedgerCanStoreCutsNoHostOff` and `TestADemotedHostNeedsNoLedgerToGetItsCertificate`.
