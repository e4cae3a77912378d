# A relayed pair's renewal forgot its measured width

**Found by** the `record4` tester, a model: `record4-relayed-renewal-forgets-width`. Promises C4, O13, C13. Release b7a7fb0 has it too.

**How it showed.** One host of a relayed pair had a line 1,300 bytes wide. Each renewal of either lost 0.7 s of long packets towards it.

**Cause.** A relayed tunnel took nothing from the one that it replaced, as it has no paths to choose among. That left out the path MTU too. Only the pair's own probes show the width of the far hop.

**Fix.** A relayed tunnel takes the path MTU of a relayed predecessor. The script loses nothing.

**Cost.** If the new way is wider, as by another relay, packets are sliced until the next search, for up to 30 s of traffic.

**Test.** `TestRelayedPairKeepsItsWidthAtARenewal` lost 28 packets before.
