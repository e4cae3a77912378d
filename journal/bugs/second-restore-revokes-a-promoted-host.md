# A second restore revoked a host that had gained a group

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-second-restore-revokes-a-promoted-host`.

**How it showed.** After [a restore had blocked it](restore-blocks-a-promoted-host.md), another restore revoked the host for good.

**Cause.** A policy does not say why it blocks an entry. Handed back, one that only followed from an old row was stored as `Blocked`, and the ledger made that certificate the current one.

**Fix.** That of the first bug: an old row no longer puts such an entry in a policy.

**Test.** `TestAnOldRowDoesNoHarmToAPromotedHost`.
