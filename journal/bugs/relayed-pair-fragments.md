# A relayed Laneway pair sent fragments, and stayed on their lossy path

**Found by** the `record2` tester, a model. Script: `record2-relayed-fragments-stay-on-lossy-path`. Promises C13, D5.

**How it showed.** With `tun.mtu: 1440` on links of 1,500 bytes, each full packet left as two fragments. Their path then lost 30%, and half the datagrams were lost for as long as it did, with b7a7fb0 too.

**Cause.** Frames may be fragmented, those with the pair's probes too, so the pair saw no narrow path. Routers hash fragments by address alone, so the hop's probes took another path and saw no loss.

**Fix.** While a hop has found no path for its longest frames in five rounds, the Laneway tunnels that it carries keep to its own size, less a frame's 32 bytes. The script lost nothing from 5 s on, in 8 runs of 8.

**Not done.** DF on such frames, the tester's other idea: they would leave by another socket than the hop's other frames, and could pass them.

**The fix lost packets**, as the `vnarrow` tester, a model, found (`vnarrow-refit-loses-relayed-packets`): at each renewal or move the pair went back to fragments, and whole frames then passed those on a slower path.
The hop now keeps its verdict until a long probe passes, and hands it to its successor. A new tunnel starts fitted.

**What that left.** The first switch, 0.3 s into a hop's first long frames or again after an upgrade, lost up to the paths' difference: 7 to 17 packets in 3 runs of 5.
A new leg with a drain changed nothing, probably as its short marker passes the fragments too.

**Second fix.** A pair starts fitted. Once it has sliced a packet, its hop is probed at the length of a whole frame, ever more rarely, and the pair widens when that passes. So it never sends fragments on that hop, and on a wide one slices for a round trip or two.
`TestRelayedPairLosesNothingAsItStopsFragmenting` lost 29 packets before. `TestRelayedPairStopsSlicingOnAWideHop` guards the widening.

**Tried first.** Probing as the pair begins. The test's hop narrows after that, and still lost 29. A hop that narrows after it has carried whole frames does so even now, once.

**Limits.** A hop to a Nebula relay [has no such measure](frames-that-fit-no-path.md), and an end knows only its own hop's.

**Test.** `TestRelayedPairFitsFramesThatWouldBeFragmented`, in `internal/sim`.
