# A capped relay dropped nearly all of a flow that was over its share

**Found by** the `t1` tester, a model. Script: `t1-capped-relay-blackholes-a-flow`.

**How it showed.** A stream of 12 Mbit/s should have had a third of a cap of 10. It had 0.2 Mbit/s, with silences of 5 to 17 s.

**Cause.** [A frame that has waited for 0.4 s is dropped](handshake-waits-in-a-relays-cap.md), but it still used up its flow's turn. Beside busy peers the backlog then drained too slowly ever to be fresh.

**Fix.** A stale frame costs no turn.

**First attempt.** Its turn went to the flow's first fresh frame. But where CoDel had dropped the stale one that turn was free, so the flood starved every other peer. An older test caught that.

**Test.** `TestAFloodThroughARelaysCapGetsItsShareBesideOtherPeers`, in `internal/sim`. None of its share of 568 datagrams arrived before.
