# Fixed: a tunnel that had not been timed gave up its drain after 400 ms

**Found by** a developer, a model, who renewed both ends to repeat [another bug](crossed-handshakes-on-two-ways-lose.md). Promise C4.

**How it showed.** At a round trip of 630 ms, 0.4 s of data to a relayed 1.9.5 was dropped as `late` by its sender, in three runs of four. In each, Nebula had renewed just after us.

**Cause.** We had answered the new tunnel, so it had no round trip until its first test came back. Our entry at the relay moved before that.
The drain was given 400 ms more than a round trip of 0, took the way for dead, and discarded what it had held.

**Fix.** A drain on such a tunnel goes by the longest round trip of its peer's other tunnels. A peer's first tunnel has no others, and still gets 400 ms.

**Cost.** If the old way is dead just then, the move is forced a round trip later, and discards that much more, as on any timed tunnel.

**Test.** `TestFarNebulaThatRenewsJustAfterUsLosesNothing`, in `internal/sim`, lost 80 packets before, as the real runs did.
Three real runs with the fix dropped nothing as `late`. That proves less, since three short ones without it had missed the moment too.
