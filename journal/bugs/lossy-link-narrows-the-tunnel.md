# Partly open: loss on a link that had been left narrowed the whole tunnel

**Found by** the `record3` tester, a model: `record3-lossy-link-narrows-tunnel`. Promises O27, O29. Release b7a7fb0 has it.

**How it showed.** The better link lost 40 to 90% of all sizes, and traffic was on a sound backup. In six runs of six, `status` warned of a narrow path for up to 15 s at a time. No data was lost.

**Cause.** A trial of the better link counted as narrow if it had answered one small probe and lost a long one. After four of those the link was measured, and a cheaper link's width holds for the tunnel.

**Fix.** It counts only if it has answered the whole run of small probes before the long one. The script showed no width in three runs.

**Test.** `TestLossOnALinkThatHasBeenLeftNarrowsNoTunnel`. It depends on chance, and failed two runs of six before.

**Still open.** The link can be measured *as* it is being left, and the false width then stands for 30 s. The script showed a width in 3 runs of 40, with 4da4872 and later builds alike. No fix was tried.
`TestLeavingALossyLinkNarrowsNoTunnel` is its expected failure, and showed it in 29 runs of 96.
