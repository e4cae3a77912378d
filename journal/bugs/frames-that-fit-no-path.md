# Relay frames that fit no path

> **Open: traffic stays down.** Long packets with a Nebula are lost if a relay fragments them. Lower `tun.mtu`.

**Found by** the `vlast` tester, a model. Script: `vlast-long-frames-slow-failover`. Promises B4, D5.

The ends have `tun.mtu: 1440`, so the kernel fragments their frames. One end is a Nebula, and cannot take slices.

## Fixed between Laneways: fragments stayed on a dead path

Full-size packets were lost for as long as one path was dead. The router hashes fragments by address alone, so no change of port moves them.

This entry used to say that no fix was possible, since Nebula can put no pieces together. That holds only for a hop with a Nebula at one end.
Between two Laneways a frame is now [lane data](../relay-lanes.md), and crosses in pieces that the hop's receiver joins.

**Left over.** On a hop to or from a Nebula, the kernel still fragments them. Two Laneway ends behind a Nebula relay fit their frames only if the fragments' path dies.

**Test.** `TestFramesThatFitNoPathLeaveADeadOne`, in `internal/sim`. Its network models that hash, and is now narrow from the start: it used to narrow
under running traffic, which costs a lane 0.3 s. The script's `--fragments` shows it on a real kernel.

## Fixed: the first such frame slowed a failover

The hop's path died 0.1 s after the frame, at a round trip of 380 ms. The failover took 3.05 s, where b7a7fb0 took 1.3.

**Cause.** [Probes had become as long as frames](relay-stays-on-a-narrow-path.md), and are not fragmented. No spare passed one until a search had measured the width.

**Fix.** Spares are proved at the tunnel's own size again, and the path MTU rises for frames only once a search has proved it.

**Test.** `TestHopFailsOverThoughItsFramesFitNoPath`. The script now takes 1.6 s.

**Not built: fitting them from the start.** The relay cannot cut a sealed datagram, and the sender knows only its own hop's width. It would have to refuse packets that may not be fragmented, which arrive today unless that one path is dead.

**Still open.** `TestFragmentedFramesLeaveAPathThatOnlyTheyTake` shows what is left, as an expected failure.
