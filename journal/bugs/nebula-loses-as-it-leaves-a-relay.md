# A Nebula that left its relay lost what was still on it

**Found by** a fixer (a model), while tracing a loss in `record-chaos --seed 436677`. Promises C4, C5.

**How it showed.** Nebula 1.6.1, 1.9.5, 1.10.3 and 1.11.1 each sent 200 datagrams a second through a relay, with 30 ms on each path, and then found the direct one.
Each lost 3 to 9, with either kind of relay. The network dropped none, and we counted them as `late`.

**Cause.** A Laneway sender tells its receiver to wait for the way that it has left. Nebula only switches. Its first direct datagram made us give up the gap.

**Fix** (`admit` in `plane/commit.go`). If a session's data last came by a relay, a direct datagram that leaves a gap starts a wait of 100 ms. The same eight cases then lost nothing.

**Cost.** If the relay has died, the first direct packets are held for those 100 ms. What a relay delays by more than that is still dropped.

**Test.** `TestNebulaThatLeavesItsRelayLosesNothing`, in `internal/plane`, lost 10 packets of 30 before.
