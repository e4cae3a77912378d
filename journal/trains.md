# A crowd's streams, in trains

**Problem.** From 128 busy peers, or 20 on short paths, a host turned its windows and repair off ([why](crowd-streams.md)). At 900 hosts 1,200 TCP connections then fought over each trunk, and each datagram cost a system call and a wake-up.
Simply leaving streams on gained nothing: a leg's share is a datagram or two in a round trip, and its window paced them out one by one.

**Decision.** In a crowd a slow leg sends 16 datagrams at once, and pauses for as long as its rate demands (`train`). Its queue is deep, and the receiver waits for the whole train. Streams and repair stay on in any crowd.
