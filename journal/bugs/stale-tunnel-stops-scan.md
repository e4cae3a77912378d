# A dead tunnel kept a host from scanning for its peer

**Found by** the `nat` tester, a model: `nat-stale-tunnel-stops-scan`.

**How it showed.** A pair had met by a scan in a second. One host lost power and returned with other ports in its NAT. It waited from 10 s to minutes. So did a pair whose NATs had only forgotten it.

**Cause.** Scans, and the answer to one, took any tunnel in the table for proof that the pair had a way. And a dial for a tunnel that had failed made no call through the lighthouse.

**Fix** (`rendezvous/scan.go`). Only a tunnel that has been heard in the last 0.5 s, or since the scan began, counts. A host whose tunnel across two such NATs is silent calls too.

**A wrong first version** had every dial to a silent host call. A paused hub was then sent 63 datagrams by each peer, and failed `TestPausedHubBehindANATIsSentNoMoreProbes`.

**Cost.** Such a pair sends its lighthouses a message a second while it is silent.

**What is left.** `lanes.nat.scan` has room for one wide scan in 30 s. A second loss within that time waits, and so do many callers behind random ports. A relay serves them.

**Test.** `TestStaleTunnelDoesNotStopAScan`.
