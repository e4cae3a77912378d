# Open: a saved close adds 2^40 to Nebula's count of lost packets

**Found by** a model's reading of [confirmed closes](../confirmed-closes.md), and then seen on real daemons. No traffic is lost.

**How it showed.** Our daemon was killed and started again, with a state directory, while it sent to two Nebulas that sent nothing.
`network.packets.lost` then read 1,099,511,626,693 at 1.11.1, and 0 at 1.10.3, which does not unseal a close. Where Nebula was sending too, a recv_error ended the old tunnel first, and the count stayed 0.

**Cause.** The close is sealed in advance, under a counter that the tunnel never reaches. Nebula counts every counter that it skips as lost.

| Option, by reasoning | Verdict |
|---|---|
| Reserve a counter a million ahead, and seal again as the tunnel nears it | The jump is still far more than any real loss, the sender must step over each such counter, and a busy tunnel rewrites the file every second |
| Use the next counter while the keys are still at hand | Built. It spares a relay's loss, but not a crash |

**Test.** `TestSealedCloseAddsLittleToNebulasCountOfLostPackets` is an expected failure.
