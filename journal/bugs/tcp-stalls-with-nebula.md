# Open: TCP with a Nebula peer can stall for over 3 s

**Found by** `check-dead-paths-from-nebula` and earlier chaos runs ([K23](../closing-check-4.md)): 15 times in 1,143 faults, for up to 11.9 s, while the pair's UDP went on. CI erased these stalls from its record, or left their cases out.

| Case | Why | Test, an expected failure |
|---|---|---|
| A dead path takes Nebula's acknowledgement | Nebula does not repeat it, and only a made-up packet could draw another. TCP waits for its own timeout | `TestLostAcknowledgementDoesNotWaitForTCPsTimeout`, with Nebula |
| Transfers fill the pair's one path | The queue drops some connection's every retry. Nebula repeats none | `TestALinkComesAndGoesUnderFullTransfersWithNebula`, which holds UDP to 3 s |
| A degraded path takes the retries, or a new connection or one just after an outage loses two | The next retry is at 3 s or later | `TestPromisesHoldInChaos` |

The chaos test counts under this name only stalls of under 15 s in pairs with Nebula: those of the last row, and any of curl, rsync and iperf3.
One of the second row counts only if the record proves it: each lost segment left while the pair's path had no fault and overflowed, the next retry ended the stall, and UDP went on both ways. Others fail it.

One run in 15 on a busy machine still did, with seed 690848887. A dead path took the first losses and was left in 0.36 s, and then the new path's full queue seems to have taken two retries. No excuse was added for that.

No new fix was tried. [Earlier attempts](../stock-stalls.md) mended what the Laneway end can.
