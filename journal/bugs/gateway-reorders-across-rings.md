# A gateway reordered the flows that it forwarded

**Found by** a tester that is a model: `strain-gateway-reorders-across-rings`.

**How it showed.** 14 to 19% of one UDP flow reached a host behind a gateway out of order, with no fault. The LAN's card had eight transmit rings.

**Cause.** Each thread wrote through its own queue of the device, and any thread may write any flow. The kernel picks a forwarded packet's ring by the queue that it came in on or, with XPS, by the CPU that wrote it.

**Fix.** Every write takes the queue that its two addresses hash to, which also gives RFS one table for a flow. A packet that is not for the host's own address is written from one fixed CPU.
[The design](../forwarded-flows.md) has the options and the cost.

**Test.** `TestAForwardedFlowKeepsToOneTransmitRing`, on the real kernel, with XPS and without. The script now has 0 of 30,000 out of order in both cases.
