# Partly open: a tunnel with Nebula can stay on a degraded path

> **Open: flows take over 3 s to resume.** A Nebula with a full or nearly idle tunnel can stay on a lossy path. Take a faulty link down.

**Found by** earlier chaos runs ([K25](../checks/closing-check-4.md)), in which three UDP flows from Nebula still lost 16 to 23% after 3 s. CI erased all lasting loss of such pairs from its record.

**Cause.** Only our source port can change, so one move in eight leaves the way back on the same path. A tunnel that fills its path loses as many probes to its own queue as to the fault.

With seed 313530715 on a starved machine, a UDP flow to Nebula also received nothing for 3.03 s from the start of a narrow path's fault. The same seed did not repeat it, and it was not traced.

**Tried.** A stream of five datagrams a second is still on a path that loses 30% after 3 s in 11 simulated runs of 40. A test after every datagram, five times as many, left 6. It was not kept.

**Fixed for such a stream.** One reading of so few datagrams never had enough gaps to raise a suspicion, so only the test of each second could. Now a light tunnel's first gap does. Its tests then leave 10 ms apart, not 50, while the peer's counter has gaps.

| Version | Late, of 400 faults | An overflowing hub hears |
|---|---|---|
| Before | 42 | 11,900 |
| A gap raises suspicion | 9 | 11,900 |
| Quick tests alone | 16 | |
| Both | 0 | 13,000 |
| Both, but quick only beside gaps: an overloaded peer loses what it is sent, not what it sends | 0 | 12,000 |

**Cost.** At least 30 tests for a stray gap in a light tunnel, at most once in 10 s if tests are lost too.

**Still open** for a full path, and for about a datagram a second, which may lose nothing in the first 2 s.

**Tests.** `TestStreamFromNebulaLeavesEachLossyPathInTime` holds the fix. `TestTrickleFromNebulaLeavesEachLossyPathInTime` is an expected failure. `TestPromisesHoldInChaos` reports such loss as an expected failure, and a UDP stall of under 5 s if the wire shows the pair on the degraded path. Between Laneway hosts either fails the test.
