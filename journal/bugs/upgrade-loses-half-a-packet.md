# Open: an upgrade loses a packet that has come in part

**Found by** a developer, a model, with seed 9207 of `audit-chaos`.

**How it showed.** One relayed UDP datagram was lost as its receiver upgraded, and counted as `lost_head`. That run was not traced, but the test below has the same symptom.

**Cause.** A packet that is too long for its path crosses in several datagrams. If the pause falls between them, the first are not handed over. A stream's are.

**Not tried.** To hand over each leg's `spanning`, for packets, TCP slices and relay frames.

**Test.** `TestAPacketThatHasComeInPartOutlivesItsReceiversUpgrade`, in `internal/plane`, is an expected failure.
