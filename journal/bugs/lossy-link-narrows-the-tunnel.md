# Loss on a link that had been left narrowed the whole tunnel

**Found by** the `record3` tester, a model: `record3-lossy-link-narrows-tunnel`. Promises O27, O29. Release b7a7fb0 has it.

**How it showed.** The better link lost 40 to 90% of all sizes, and traffic was on a sound backup. In six runs of six, `status` warned of a narrow path for up to 15 s at a time. No data was lost.

**Cause.** A trial of the better link counted as narrow if it had answered one small probe and lost a long one. After four of those the link was measured, and a cheaper link's width holds for the tunnel.

**Fix.** It counts only if it has answered the whole run of small probes before the long one. The script showed no width in three runs.

**Test.** `TestLossOnALinkThatHasBeenLeftNarrowsNoTunnel`. It depends on chance, and failed two runs of six before.

**What that left.** The link could be measured *as* it was being left, and the false width then stood for 30 s. A search took the longest probe that was answered for the width, however many shorter ones were lost.

**Second fix.** Those shorter probes are the control. A width is believed only if most were answered, and loss that is blind to length would have spared only them less than once in 1,000 times. Until then the search goes on, up to 80 probes. A clean path needs no more rounds than before, but for widths at the ends of the range.

| Searches of 10,000 that invent a width, at a loss of | 30% | 50% | 70% | 90% |
|---|---|---|---|---|
| With no test | 355 | 1,870 | 4,747 | 5,575 |
| Fisher's exact test | 35 | 125 | 195 | 26 |
| The same, allowing for the rounds (kept) | 1 | 2 | 0 | 0 |

**Wrong guess.** That the exact test would hold as it is. But each round is chosen by the last one's answers, and adds its own run of losses to the longer probes.

**Rejected.** Asking that short probes beside the long ones all pass. A full queue admits those first, and 5% of loss would spoil most searches.

**Cost.** A real width is found by 92% of searches at 30% of loss, by 43% at 50%, and hardly ever beyond. A failover that waits for the width took 3.2 s until its first round was sent twice.

**Tests.** `TestLeavingALossyLinkNarrowsNoTunnel` failed 29 runs of 96 before, and none of 12 after. `TestLossNeitherPassesForAWidthNorHidesOne` gives the table.
