# An IPv6 hub used up its files, and `status` hung

**Found by** a tester, which is a model: `hosts-descriptors-run-out`. A reviewer, also a model, found the lasting stand-in by reading.

**How it showed.** With a limit of 1,024 files, two links and 24 peers, one failover took the last descriptor, and `status` and `reload` timed out from then on.

**Cause.** IPv6 needs a socket for each port, mode and link, and these were opened for as long as the kernel allowed. After one failure, a receiving socket stood in for good.

**Fix.** No send socket takes one of the last 128 descriptors. The port's unbound socket stands in, or failing that its receiving one, and opening is tried again each second.

**Cost.** Near the limit the link is only a hint to the kernel, which follows it among routes of one metric. The log says so, and names the limit.

**Rejected.** Closing idle sockets: other threads hold their descriptors, and a new socket changes the transmit ring.

**Test.** `TestSendSocketsLeaveFilesForTheRest` (package udp).
