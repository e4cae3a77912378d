# A hop stayed on a narrow path after all had been narrow (in part open)

**Found by** the `vpaths` tester, a model: `vpaths-narrow-hop-waits-out-backoff`. Promises B4, D5. b7a7fb0 has it too.

**How it showed.** Every path of a relay's hop dropped full-size frames for 10 s, and then seven mended. Those frames never passed again.

**Cause.** The late rounds of a width check tried other paths only with what the budget could spare. Frames earn a relay nothing, so it had none.

**Fix.** Such a round tries at least two. The script then resumed after 8.7, 8.7 and 27 s.

**Still open.** The rounds back off to 30 s. Frames that the kernel fragments look the same to a hop, and may do so for good. So quicker rounds were rejected, by reading: at a relay with many such hops they would use up the budget that failovers need.

**Test.** `TestHopLeavesANarrowPathOnceOthersHaveMended`, in `internal/sim`, failed on 20 seeds of 20 before. Its stall of 13 s is an expected failure.
