# An idle relayed pair lost its way when a hop was replaced

**Found by** earlier runs (K10), repeated by the `peers` tester, a model, and by reading. Script: `peers-k10-idle-relayed-pair-after-renewal`.

**How it showed.** After one of two idle Nebulas behind a Laneway relay had renewed its certificate, their next packet waited 14 s. By reading,
an idle Laneway end asked for its way on a new hop only once, so one lost datagram ended the pair's tunnel with the old hop. And any entry, even
an idle one, kept a replaced tunnel to Nebula open for long enough that Nebula could go back to it.

**Cause.** Nebula moves only its busy entries. The relay moved the idle ones only if its *own* certificate was the new one.

**Fix.** The relay moves them if either certificate is new. Ends repeat their request with the relay's back-off, and an upgrade restarts both. A replaced
hop to Nebula is closed 250 ms after its entries have moved, and is kept for up to 6 s while one is unanswered.

**Cost.** A host that restarts with a new certificate is offered ways that it has no tunnels for. They are idle, and go as any other does.

**Tests.** `TestIdleRelayedNebulasOutliveTheRenewalOfOne`, in `e2e`. `TestIdleRelayedPairOutlivesALostRequestOnANewHop` and
`TestReplacedHopToNebulaIsClosedOnceItsEntriesHaveMoved`, in `internal/sim`. `TestUpgradeFinishesTheMoveOfARelayEntry` has an upgrade at an end, and `TestUpgradedRelayRepeatsItsUnansweredRequest` at the relay.
