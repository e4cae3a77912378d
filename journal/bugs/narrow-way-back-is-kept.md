# Fixed: a Nebula's long datagrams stayed on a narrow path from 100 ms

**Found by** a model's recorded chaos at e3a2b90a: the way from a Nebula dropped long packets for 12 s, and was never left. 74acca17 left it within 1 s.

**Cause.** [A cure for chance verdicts](common-loss-moves-a-tunnel-by-chance.md) let any full-size probe that was on its way disprove a narrow path.
But a Nebula's answer to a probe is short, so it shows only the way there. On a long path such a probe is always on its way, so each verdict on the way back was withdrawn.

**Cure.** A verdict records whose datagrams it rests on (`Path.FailWayBack`), and our probes disprove only our own. That also replaced a comparison of two times, by which `compat` had told the directions apart.

**Test.** `TestNebulaLeavesANarrowWayBackWhateverTheRoundTrip`, at 40 to 200 ms. Before, the flow stalled for the whole fault of 6 s at 120, 150 and 200 ms, on 3 seeds of 3. It now passes on 20.
