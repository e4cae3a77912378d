# A reload that changed a rate cap dropped packets of flows far below it

**Found by** the `packets` tester, a model. Script: `packets-changed-cap-drops`. Promise H12.

**How it showed.** 100 Mbit/s under a cap that 20 reloads changed between 1 and 2 Gbit/s lost 196 of 99,232 datagrams.

**Cause.** Every capped packet passes through the cap's queue. To keep order, a flow with anything at the old cap could not join the new one, and its packets were dropped meanwhile.

**Fix.** The flow keeps queueing at the old cap until that backlog is empty. Only the new cap is charged, so it empties at once. If it has not within 50 ms, as when a
flood's path leaves a cap that others fill, packets are dropped as before until it has. Relayed frames follow the same rule.

The limit was a second at first. On starved cores a flow of 50,000 packets a second kept the releasing thread behind, so its backlog never emptied, and a cap that
had been removed dropped up to 16,579 packets (`verify2-removed-cap-goes-on-dropping`, by the `verify2` tester, a model; `TestAFlowSoonStopsQueueingAtACapThatIsGone`).

Changing the rate in place was the review's advice. It would have mended a new rate, but not a removal, a new range or a change of path.

**Test.** `TestAChangeOfCapDropsNothingOfAFlowBelowIt` in `internal/plane`. `TestOrderHoldsWhenACapIsLifted` expected the one drop, and now expects none.
`TestAChangeOfCapDropsNoRelayedFrames` and `TestAPathThatMovesToAnotherCapDropsNothing` also fail with the old rule.
