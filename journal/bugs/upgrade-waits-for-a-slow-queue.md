# An upgrade lost other peers' packets while it waited for one slow queue

**Found by** a tester, which is a model: `vnet-upgrade-drain-loses`. It came with [the wait for the transmit rings](upgrade-changes-the-transmit-ring.md), and no release has it.

**How it showed.** A host sent 80,000 datagrams a second to one peer, and a light stream to another through a full HTB class. Four upgrades lost 3,000 to 15,000 of the first peer's. No Nebula was present.

**Cause.** The old process waited for every send socket to empty, with its data path stopped. The device's ring lasts 51 ms at that rate.

**First fix.** It waited only for the sockets that serve Nebula. A lane's datagrams that the successor passed were then dropped as late.

**Fix.** It waits for none, and [hands the busy ones over](upgrade-on-rings-loses.md).

**Test.** `TestSuccessorSendsBehindWhatIsQueued` (package udp, on the real kernel).
