# An upgrade reordered a flow to Nebula on a card with several rings

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** reading, when [the rings](../transmit-rings.md) were first dealt with (K3). It had not been shown.

**How it showed.** A UDP flow kept a queue of 50 ms in one of eight rings. Over four upgrades, each on another CPU, a real Nebula 1.11.1 delivered 399 and 497 of about 10,000 datagrams out of order, in two runs.

**Cause.** Send sockets are not handed over. The successor's choose a ring by its CPU, and pass what the old process has left in another.

**First fix.** The old process waited, for up to 100 ms, until the send sockets that serve Nebula were empty. [Other flows paid for that](upgrade-waits-for-a-slow-queue.md), and with 200 ms in a ring 21 of 476 datagrams were still out of order.

**Fix.** [Those sockets are handed over](upgrade-on-rings-loses.md), and nothing waits.

**Test.** `TestOrderAtNebulaHoldsAcrossAnUpgradeOnTransmitRings` failed 3 runs of 3 before, and passed 5 of 5 after. `TestOrderAtNebulaHoldsAcrossAnUpgradeOnSlowTransmitRings` has the longer queue.

## What is left

- The upgrade from an earlier release, which hands over no send socket. `OrderAtNebulaHoldsAcrossAnUpgradeFromAReleaseOnTransmitRings` (a test that went with [the older builds](../older-builds.md)) is an expected failure, with 20 to 140 datagrams out of order.
- A queue that empties between our look and our send leaves a stale CPU on record. The window is between two system calls, and a test cannot aim at it.
