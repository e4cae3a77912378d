# A Nebula that roamed to another port still passed its own backlog

**Found by** a model that reran `packets-paused-receiver-of-nebula-too-old` on a loaded machine. Promises C5, B7.

**How it showed.** A receiver was paused for 1 s while a Nebula sent 20,000 datagrams a second. On starved cores, 11 runs of 16 then dropped 6,000 to 30,000 as `late` or `too_old`.

**Cause.** After the pause the tunnel moves to a pool port, whose data is [set aside](gro-sorts-data-into-another-socket.md) until the old port's backlog has been read. A log of each jump of the window showed two ways past that.

1. A datagram that was next in the sequence was not set aside. But Nebula's tests share the data's counter and come by another socket, so the sequence had already passed the backlog. This was the usual case.
2. Only 8,128 datagrams were set aside, which is 0.4 s of that stream, and the next took them all past the backlog.

**Fix.** Data at another port always waits. Data that GRO took to another socket goes at once only if its own class has passed every gap that was given up. The bound is 128 MiB for the host.

**Wrong guess.** The bound alone was suspected. It caused one of the ten jumps in the log.

**Cost.** The first datagrams after a change of port wait until the sockets have been read up to their arrival.

**Tests.** `TestDataThatFollowsAMessageWaitsForTheBacklogThatTheMessagePassed` and `TestNebulaThatRoamsToAPoolPortWaitsForTheListenPortsBacklog`, in `internal/plane`.
