# An upgrade lost a packet that had come in part

**Found by** a developer, a model, with seed 9207 of `audit-chaos`.

**How it showed.** One relayed UDP datagram was lost as its receiver upgraded, and counted as `lost_head`. That run was not traced, but the test below has the same symptom.

**Cause.** A packet that is too long for its path crosses in several datagrams. If the pause falls between them, the first were not handed over, though a stream's were.

**The same mistake elsewhere.** Nor were the ports of a fragmented datagram that had begun to arrive. Its later fragments were then in no flow's order, and passed packets that waited for a move to end.

**Fix.** Each receiver hands over its packet, TCP super-packet or relay frame in progress, and its table of fragmented datagrams. 0.2.0 hands over neither.

**Tests.** `TestAPacketThatHasComeInPartOutlivesItsReceiversUpgrade` and `TestFragmentsKeepTheirFlowThroughTheirReceiversUpgrade`, in `internal/plane`.
