# A second restore revokes a host that has gained a group

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-second-restore-revokes-a-promoted-host`.

**How it showed.** After [a restore had blocked it](restore-blocks-a-promoted-host.md), another restore revoked the host for good.

**Cause.** A policy does not say why it blocks an entry. Handed back, one that only followed from an old row is stored as `Blocked`, and the ledger makes that certificate the current one.

**Open.** No fix was tried, for lack of time. It ends with the first bug.

**Test.** `TestAnOldRowDoesNoHarmToAPromotedHost`, an expected failure. It drives the store alone, with no policy's grant handed back first.
