# Data that GRO had joined to something else overtook its own socket

**Found by** the `ledger` tester, a model. Script: `ledger-gro-puts-data-in-control-socket`. The close and the pool port were found by reading. Promises C5, B7.

**How it showed.** Behind a NIC with GRO, a pause of 1 s cost a direct Laneway pair up to 14,000 datagrams as `late` or `too_old`. At 300,000
datagrams a second it happened with no pause.

**Cause.** The kernel joins datagrams of one port pair first, and then sorts the whole by its first datagram. Short data behind a report landed in the
control socket, was read at once, and moved the leg's window and sequence past the data socket's backlog. Frames of two relay entries are joined in the
same way, which undoes a replay window for each socket. A close always comes by the control socket, and ended its tunnel ahead of the data sent before it. A Nebula that
roams to a pool port passes the listen port's backlog too.

**Fix.** The receiver knows which datagram a read was sorted by. Data that belongs to another socket is set aside before the replay check, unless it is next
in turn. It is taken back when its own socket reaches a later one, or when all that came before it has been read. So is data that comes to another port than the last did, and a close waits for the second. The same
datagram may as well be read *late*, so from the first one on the leg waits at gaps, as it does on a path that reorders.

**Not chosen.** A TTL one off for control messages stops the joining, but only for senders that run this build, and not for a Nebula's frames. Turning GRO off on
the control socket does nothing, as the socket is chosen after the join.

**Cost.** A copy for each datagram that is set aside, up to 128 MiB for the host. On such a leg a real loss delays its successors by 8 ms. If the very first
one that goes astray is read late, it is dropped.

**Tests.** `TestDataThatGROTakesToAnotherSocketWaitsForItsOwn`, `TestRelayKeepsTheOrderOfFramesThatGROTakesToAnotherEntrysSocket`,
`TestCloseWaitsForTheDataThatCameBeforeIt` and `TestNebulaThatRoamsToAPoolPortWaitsForTheListenPortsBacklog`, in `internal/plane`.
