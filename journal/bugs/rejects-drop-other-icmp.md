# Each reject made the peer drop that host's other ICMP

**Found by** the `packets` tester, a model. Script: `packets-reject-drops-icmp`. Promises B2 and S2.

**How it showed.** A host with `inbound_action: reject` refused 20 datagrams a second. Pings to it lost 50 to 65%, all `late` at the pinging host.

**Cause.** All ICMP between two addresses is one flow. A reject was stamped outside the flow's queue, with a new generation, so the receiver's
guard moved past the real flow until that next refreshed its own: 100 ms, or 4 s after a move.

**Fix.** The plane knows the device's steering, and looks the flow up in its own queue. If it is there, the answer takes its leg and stamp.
If not, a new generation is safe, as any later flow takes a higher one.

Answers also passed a rate cap (by reading; 14 Mbit left at once under 10 Mbit/s). They are dropped while the cap is 50 ms in debt.

**Rejected.** A payload type of its own, which 0.1.0 would ignore. Sending the answer through `admit`: that routes and filters it, where an answer goes to
the peer that caused it, whatever the rules say. The review advised taking the queue's lock only after the receiver's is released. Nothing that
holds a queue takes a receiver, and a worker stamps its queues before it reads a socket, so the order is safe.

**Tests.** `TestRejectsCostNoOtherICMP` and `TestRejectsKeepToACap`, in `internal/plane`.
