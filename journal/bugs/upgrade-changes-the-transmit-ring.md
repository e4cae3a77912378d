# An upgrade reordered a flow to Nebula on a card with several rings

**Found by** reading, when [the rings](../transmit-rings.md) were first dealt with (K3). It had not been shown.

**How it showed.** A UDP flow kept a queue of 50 ms in one of eight rings. Over four upgrades, each on another CPU, a real Nebula 1.11.1 delivered 399 and 497 of about 10,000 datagrams out of order, in two runs.

**Cause.** Send sockets are not handed over. The successor's choose a ring by its CPU, and pass what the old process has left in another.

**Fix.** Before it hands over, the old process waits until the send sockets that serve Nebula are empty (`udp.Ports.Drain`). Handing the sockets over would change the format, and an older successor would not take them.

**Cost.** The pause is longer by the host's own transmit queue, [which other flows pay for](upgrade-waits-for-a-slow-queue.md). The wait ends after 100 ms, or once nothing has left for 10 ms, as a neighbour that does not answer ARP keeps datagrams for seconds.

**Test.** `TestOrderAtNebulaHoldsAcrossAnUpgradeOnTransmitRings` failed 3 runs of 3 before, and passed 5 of 5 after.

## What is left

Only the first has been shown.

- A queue that outlasts those limits. With 200 ms in a ring, 21 of 476 datagrams were out of order: `TestOrderAtNebulaHoldsAcrossAnUpgradeOnSlowTransmitRings`, an expected failure.
- The upgrade from an earlier release, which does not wait.
- A queue that empties between our look and our send leaves a stale CPU on record. The window is between two system calls, and a test cannot aim at it.
- After an IPv6 route changes, the ring is not remembered for up to 0.9 s. That was not tried.
