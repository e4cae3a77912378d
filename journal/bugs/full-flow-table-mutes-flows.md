# A full table of inbound flows muted steady flows for seconds

**Found by** the `packets` tester, a model. Script: `packets-full-flow-table-mutes-flows`. Promises C15 and B2.

**How it showed.** Beside 70,000 new flows a second from one peer, 16 steady flows lost 418 of 39,650 datagrams, up to 243 in a row, all `late`.

**Cause.** The guard evicted a random flow of the sender that had most. Forgetting a young flow raises the sender's floor to nearly the newest
generation. An evicted steady flow then came back below the floor, and stayed there until its sender refreshed it: up to 4 s after a move.

**Fix.** Of eight sampled flows, the guard takes the longest silent of the sender that has most. A busy flow is then in effect never taken, and the floor
stays about a second behind at that rate. A sender's queue evicted at random too, and could drop what the victim had in a cap or pacer. It follows the same rule.

Letting a moved flow refresh its generation was the tester's other idea. The receiver would then wait for a marker that never comes.

**Test.** `TestAFullGuardMutesNoSteadyFlow` in `internal/order` dropped 2,257 packets before. `TestASendersFullTableKeepsTheFlowsThatWaitInACap`, in `internal/plane`, loses most of its packets if the sender evicts at random.
