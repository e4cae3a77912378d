# A busy pair overruns the hold behind a Nebula relay

**Found by** the `record3` tester, a model. Script: `record3-relay-renewal-overflows-hold --end`. Promises C4, O13.

**How it showed.** At 58 Mbit/s and 40 ms a hop, the renewal of one end lost 171 and 189 datagrams, counted as `no_relay`. b7a7fb0, which has no hold, lost 4,113.

**Cause.** [The hold](renewal-behind-a-nebula-relay-loses.md) lasts a round trip to the far host, but takes only 1 MiB.

**Open.** No fix was tried. It needs a larger bound that all entries share. That must wait for [a paced release](held-frames-swamp-a-nebula-relay.md), or the loss only moves to the relay's socket.

**Test.** `TestBusyHostRenewsBehindANebulaRelayWithoutLoss`, in `e2e`, as an expected failure.
