# A failed upgrade made a Nebula 1.9 relay panic

**Found by** the `t1` tester, a model. Script: `t1-failed-upgrade-crashes-nebula-relay`.

**How it showed.** The successor was killed just after it had taken over, while a host behind a 1.9.5 relay was down. The old process carried on with new tunnels, and 5 s later [the relay panicked](nebula-relay-panics.md).

**Cause.** Only a daemon that started afresh [closed the tunnels that had been lost](../confirmed-closes.md). One that rebuilt itself did not. Any upgrade also forgot the closes that were still due.

**Fix.** A rebuilt daemon closes each recorded tunnel that it no longer has. The closes of ended tunnels are handed over, in a field that 0.2.0 ignores.

**Not taken.** To read the state directory after a rebuild. A host may have none, and the successor may have written over it.

**Left.** A tunnel that the successor itself made in its short life is not closed.

**Tests.** `TestNebulaRelayOutlivesAFailedUpgradeWhileAFarHostIsDown`, in `e2e`, and `TestTheCloseThatAFenceWillNeedOutlastsAnUpgrade`, in `internal/sim`.
