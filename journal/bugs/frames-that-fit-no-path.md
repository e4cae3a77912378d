# Open: relay frames that fit no path

**Found by** the `vlast` tester, a model. Script: `vlast-long-frames-slow-failover`. Promises B4, D5.

The ends have `tun.mtu: 1440`, so the kernel fragments their frames. One end is a Nebula, and cannot take slices.

## Open: fragments stay on a dead path

Full-size packets are lost for as long as one path is dead, with b7a7fb0 too. The router hashes fragments by address alone, so no change of port moves them.

No fix is possible at our end. A frame holds one whole datagram of Nebula's, sealed end to end, and Nebula can put no pieces together but the kernel's.

Two Laneway ends [fit their frames](relayed-pair-fragments.md) to a Laneway relay. Behind a Nebula relay they do so only if the fragments' path dies, and so, by reading, stay on one that is lossy.

**Test.** `TestFragmentedFramesLeaveADeadPath`, in `internal/sim`, an expected failure. Its network models that hash. The script's `--fragments` shows it on a real kernel.

## Fixed: the first such frame slowed a failover

The hop's path died 0.1 s after the frame, at a round trip of 380 ms. The failover took 3.05 s, where b7a7fb0 took 1.3.

**Cause.** [Probes had become as long as frames](relay-stays-on-a-narrow-path.md), and are not fragmented. No spare passed one until a search had measured the width.

**Fix.** Spares are proved at the tunnel's own size again, and [frames have a check of their own](relayed-tcp-stops-on-narrow-paths.md), which no failover waits for.

**Test.** `TestHopFailsOverThoughItsFramesFitNoPath`. The script now takes 1.6 s.
