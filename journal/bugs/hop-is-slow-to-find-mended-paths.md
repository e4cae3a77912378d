# A hop stayed on a narrow path after all had been narrow

**Found by** the `vpaths` tester, a model: `vpaths-narrow-hop-waits-out-backoff`. Promises B4, D5. b7a7fb0 has it too.

**How it showed.** Every path of a relay's hop dropped full-size frames for 10 s, and then seven mended. Those frames never passed again.

**Cause.** The late rounds of a width check tried other paths only with what the budget could spare. Frames earn a relay nothing, so it had none.

**Fix.** Such a round tries at least two. The script then resumed after 8.7, 8.7 and 27 s.

**A second cause.** The rounds back off to 30 s. Quicker ones were rejected, by reading: at a relay with many such hops they would use up the budget that failovers need.

**Its fix** (`seekMended` in `lanes/frame_width.go`). A hop checks its base at full size at least every 750 ms, and each answer earns the budget one lost probe. That probe now tries another path,
if the length has ever passed. Frames that the kernel fragments never have, so they draw none. The script resumes after 0.2 to 0.3 s, also with `--later` and after a spell of 20 s.

**Cost.** Where every path has narrowed for good, each check sends a full-size probe and a small one more, for as long as the hop carries frames. If the base mends with the rest, the hop may move once for nothing.

**Failed attempt.** A small round each second, from what the budget can spare, sent nothing: a relay's routine checks keep its budget below that mark.

**Test.** `TestHopLeavesANarrowPathOnceOthersHaveRecovered`, in `internal/sim`, failed on 20 seeds of 20 before the first fix. It took 13 s before the second, and now passes 30 seeds within 3 s.
