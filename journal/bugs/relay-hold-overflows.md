# A busy pair overran the hold behind a Nebula relay

**Found by** the `record3` tester, a model. Script: `record3-relay-renewal-overflows-hold --end`. Promises C4, O13.

**How it showed.** At 58 Mbit/s and 40 ms a hop, the renewal of one end lost 171 and 189 datagrams, counted as `no_relay`. b7a7fb0, which has no hold, lost 4,113.

**Cause.** [The hold](renewal-behind-a-nebula-relay-loses.md) lasts a round trip to the far host, but takes only 1 MiB.

**Fix.** All entries share 64 MiB, and each may always hold 512 frames. [The release is gradual](held-frames-swamp-a-nebula-relay.md). The script loses nothing. Both have since moved to [the gate](../gate.md).

**A second bug behind it.** The test then lost 1.2 s in 9 runs of 30. The relay had gone back to its old tunnel at its check, and so granted the way there, by the old entry. We ignored that, and the hold ran out and dropped its frames.
Such a grant now ends the hold, each repeat of the request has its own, and a hold that runs out sends its frames. 5 runs of 30 still lost a round trip or more, as the pair's own renewal asked for the way too. It now takes the old entry, and 30 of 30 lose nothing.

**Repeats that overlap.** The `vrelay2` tester, a model, lost 0.8 s in 3 renewals of 12, at round trips of 520 to 740 ms (`vrelay2-lone-renewal-behind-nebula-relay-loses`).
The second repeat left 500 ms after the first, whose answer then ended the second's hold. Repeats are now at least a grant's time apart (`TestRequestsToAFarNebulaRelayAreARoundTripApart`).
On busy cores the script then lost 0.01 s in 1 renewal of 12, which was not traced. A hold still lasts only a second, and longer round trips were not tried.

**A request passed a batch.** On starved cores, the relay dropped 11 datagrams in 1 run of about 100. They reached it just after our request.
A thread that had passed the hold was still sealing its frames for the old hop, and nothing put the request, on the new one, behind them. A hold now waits for such threads.
The cause was found by reading. `TestNoFrameLeavesOnceAHoldHasBegun`, in `internal/plane`, failed in 10 runs of 10 before. The test in `e2e` then lost nothing in 400 runs, eight at a time on four cores, and now excuses no loss.
It costs a shared lock for each batch of frames.

**Tests.** `TestBusyHostRenewsBehindANebulaRelayWithoutLoss`, in `e2e`. `TestHeldFramesLeaveInOrderAndAFewAtATime` and `TestHoldThatRunsOutSendsItsFrames`, in `internal/plane`.
