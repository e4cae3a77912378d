# Held frames leave in one burst, which a Nebula relay's socket may not take

**Found by** the `clients3` tester, a model. Script: `clients3-held-frames-swamp-nebula-relay`. Promises C4, O13.

**How it showed.** At 3,000 datagrams of 1,200 bytes a second and 30 ms a hop, a renewal of the sender lost up to 126, in the socket of an untuned 1.11.1 relay. With a `listen.read_buffer` of 16 MiB it lost none.

**Cause.** `Relay.HandOff` writes all the frames of [a hold](renewal-behind-a-nebula-relay-loses.md) at once, past the pacer.

**Open.** No fix was tried. The frames should leave through the pacer, with later ones queued behind them.

**Test.** `TestBusyHostRenewsBehindANebulaRelayWithoutLoss`, in `e2e`, as an expected failure.
