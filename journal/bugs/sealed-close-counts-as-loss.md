# Partly open: a saved close adds 2^40 to Nebula's count of lost packets

> **Open: status misleads.** If we come back from a crash by another path, a Nebula's `network.packets.lost` can rise by 2^40.

**Found by** a model's reading of [confirmed closes](../confirmed-closes.md), and then seen on real daemons. No traffic is lost.

**How it showed.** Our daemon was killed and started again, with a state directory, while it sent to two Nebulas that sent nothing.
`network.packets.lost` then read 1,099,511,626,693 at 1.11.1, and 0 at 1.10.3, which does not unseal a close. Where Nebula was sending too, a recv_error ended the old tunnel first, and the count stayed 0.

**Cause.** The close is sealed in advance, under a counter that the tunnel never reaches. Nebula counts every counter that it skips as lost.

| Option, by reasoning | Verdict |
|---|---|
| Reserve a counter a million ahead, and seal again as the tunnel nears it | The jump is still far more than any real loss, the sender must step over each such counter, and a busy tunnel rewrites the file every second |
| Use the next counter while the keys are still at hand | Built. It spares a relay's loss, but not a crash |

**Fix.** A recv_error for the old tunnel goes ahead of its close, which then finds nothing to end. That needs our old index, and the record's format is 0.2.0's too. So the close's counter carries it, and no field is added.

**Left.** Nebula takes a recv_error only from the address and port that it has for that tunnel. If our path has changed, the new tunnel is relayed, or recv_errors are off, only the close can end it, and the count still jumps.

**Tests.** `TestOurCrashAddsNothingToNebulasCountOfLostPackets`, in `e2e`. `TestSealedCloseAddsLittleToNebulasCountOfLostPackets` is the expected failure.
