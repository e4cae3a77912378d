# A Nebula that left its relay lost what was still on it

**Found by** a fixer (a model), while tracing a loss in `record-chaos --seed 436677`. Promises C4, C5.

**How it showed.** Nebula 1.6.1, 1.9.5, 1.10.3 and 1.11.1 each sent 200 datagrams a second through a relay, with 30 ms on each path, and then found the direct one.
Each lost 3 to 9, with either kind of relay. The network dropped none, and we counted them as `late`.

**Cause.** A Laneway sender tells its receiver to wait for the way that it has left. Nebula only switches. We expected that only from the end of our own drain, but Nebula moves first, at our test. Its reply made us give up the gap.

**Fix** (`admit` in `plane/commit.go`). If a session's data last came by a relay, a direct datagram that leaves a gap starts a wait. It lasts until nothing has come for about the relay's round trip, or 200 ms at most.
The same eight cases then lost nothing, nor did four with traffic in one direction.

**Cost.** If the gap is a loss, the first direct packets are held for that long.

**Failed attempts.** A fixed wait of 100 ms stalled `TestRelayedPairGoesDirectAndBack`, where the gaps are tests that were lost or never sent. With the shorter wait,
`TestNebulaThatSendsNoRecvErrorsStillLeavesItsRelay` still did, as the end of our drain lengthened it.

**Test.** `TestNebulaThatLeavesItsRelayLosesNothing`, in `internal/plane`, lost 10 packets of 30 before.
