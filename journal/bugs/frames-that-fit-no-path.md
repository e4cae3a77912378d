# Open: relay frames that fit no path

**Found by** the `vlast` tester, a model. Script: `vlast-long-frames-slow-failover`. Promises B4, D5.

The ends have `tun.mtu: 1440`, so the kernel fragments their frames. One end is a Nebula, and cannot take slices.

| How it shows | Cause |
|---|---|
| Full-size packets are lost for as long as one path is dead, with b7a7fb0 too | The router hashes fragments by address alone, so no change of port moves them. No fix is possible at our end |
| The hop's path dies 0.1 s after the first such frame, at a round trip of 380 ms. The failover takes 3.05 s, where it took 1.3 | [Probes are now as long as frames](relay-stays-on-a-narrow-path.md), and are not fragmented. No spare passes one until a search has measured the width |

That fix is kept, since without it a pair stays cut off on default settings. The tester's idea, to prove spares at the device's size until a longer probe has passed once, was not tried.

**Test.** `TestHopFailsOverThoughItsFramesFitNoPath`, in `internal/sim`, an expected failure, for the second row. The first has none.
