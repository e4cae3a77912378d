# A responder's flows left the old tunnel with no marker

**Found by** the `ledger` tester, a model, by reading. It may be the 30 `late` drops that were once seen at a renewal (K5), which did not repeat on real daemons.

**How it showed.** In the plane's test, the 10 packets that were on the old lane at the move were dropped as late.

**Cause.** A responder learns its peer's epoch from a message on the new tunnel. Any packet confirms that tunnel, and even the epoch's own is reported before it is read.
So the tunnel can become primary with the epoch unknown: if both copies are lost, or the reading thread is preempted. The plane took an unknown epoch for another one, which means a restart, and after a restart no marker is sent.
The wait of flows for the new tunnel's lanes made the same comparison. The mesh had it right.

**Fix.** One method, `PeerRestartedSince`, serves all three, and needs both epochs.

**Cost.** If the peer has in fact restarted, a flow that moves in that moment waits once for a marker that cannot come, as after any lost marker.

**Test.** `TestMoveToATunnelWhosePeerHasYetToDeclareItsEpochLosesNothing` in `internal/plane`.
