# Open: a tunnel with Nebula can stay on a degraded path

**Found by** earlier chaos runs ([K25](../closing-check-4.md)), in which three UDP flows from Nebula still lost 16 to 23% after 3 s. CI erased all lasting loss of such pairs from its record.

**Cause.** Only our source port can change, so one move in eight leaves the way back on the same path. A tunnel that fills its path loses as many probes to its own queue as to the fault.

With seed 313530715 on a starved machine, a UDP flow to Nebula also received nothing for 3.03 s from the start of a narrow path's fault. The same seed did not repeat it, and it was not traced.

**Tried.** A stream of five datagrams a second is still on a path that loses 30% after 3 s in 11 simulated runs of 40. A test after every datagram, five times as many, left 6. It was not kept.

**Tests.** `TestStreamFromNebulaLeavesEachLossyPathInTime` is an expected failure. `TestPromisesHoldInChaos` reports such loss as an expected failure, and a UDP stall of under 5 s if the wire shows the pair on the degraded path. Between Laneway hosts either fails the test.
