# Markers on a lane's last leg were counted as lost

**Found by** the `heavy` tester, a model. Script: `heavy-moves-count-false-loss`.

**How it showed.** With 5,000 connections that rest for a second, 28 datagrams that had arrived were counted in `tx_lost_packets`.

**Cause.** A flow that wakes within 1.5 s of a move sends its Markers on the old leg. Each report was taken to cover all of the earlier legs, as they stood when it was read.

**Fix.** Losses are not added up until the earlier legs have been quiet for as long as after a move. And only its own datagrams count for or against the present path.

**Not taken.** To look up what the earlier legs had sent when the reported datagram left. The old path may be the slower, so those need not have come either.

**Cost.** A real loss just after a move can be counted 1.5 s later. Failover does not wait for that count.

**Test.** `TestMarkersOfFlowsThatRestedThroughAMoveAreNotCountedAsLost`, in `internal/lanes`, which counted 60 before.
