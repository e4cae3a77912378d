# An upgrade lost other peers' packets while it waited for one slow queue

**Found by** a tester, which is a model: `vnet-upgrade-drain-loses`. It came with [the wait for the transmit rings](upgrade-changes-the-transmit-ring.md), and no release has it.

**How it showed.** A host sent 80,000 datagrams a second to one peer, and a light stream to another through a full HTB class. Four upgrades lost 3,000 to 15,000 of the first peer's. No Nebula was present.

**Cause.** The old process waited for every send socket to empty, with its data path stopped. The device's ring lasts 51 ms at that rate.

**Fix.** It does not wait for the lanes' sockets, as their receiver keeps the order. The script's pauses are 3 to 11 ms, and it loses nothing.

**Cost.** As at b7a7fb0, a lane's datagrams that the successor passes in another ring [are dropped as late](upgrade-on-rings-loses.md).

**What is left.** By reading, a slow queue toward a Nebula peer still lengthens the pause, and can cost a fast flow packets. Order is promised there, so the wait stays.
Ending it as the device fills was rejected, since Linux shows that only once it drops.

**Test.** `TestADrainWaitsForNoLane` (package udp, on the real kernel).
