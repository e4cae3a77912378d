# Old Nebulas admitted a young hop's stragglers

**Found by** the `peers` tester, a model. Script: `peers-skip-misses-old-nebulas-frames`. Promises N5, B2.

**How it showed.** After a forced move of a hop to 1.9.5 or 1.6.1, about 30 of 800 datagrams were delivered after later ones, if the hop had carried fewer than 1,024.

**Cause.** A forced move skips a window of counters, so that Nebula refuses what is still on the old path. Those releases never record a frame's
counter, and admit any below 1,024 whose bit is clear, wherever the window stands.

**Fix.** The first relay entry on a tunnel to a Nebula that may be 1.9 or older moves our counter to 1,024.

**Cost.** That Nebula may count up to 1,024 packets as lost, once for each hop.

**Test.** `TestOldNebulaRelayRefusesAYoungHopsStragglers`, in `e2e`, with both releases.
