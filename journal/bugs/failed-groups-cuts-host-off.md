# A `fleet groups` that fails cuts the host off

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-failed-groups-cuts-host-off`.

**How it showed.** With the only ledger that counts unreachable or on a full disk, taking a group away exited 1. The host had no tunnel until the lighthouse returned.

**Cause.** From the code: `AbsentKeepers` takes online for able to store. The block of the old certificate is published, while the new one is withheld as unconfirmed.

**Open.** No fix was tried, for lack of time. Confirming an empty change first would narrow the gap.

**Test.** None yet.
