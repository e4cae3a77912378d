# An upgrade forgot that a relayed pair's hop was narrow

No release has it. It came with [the fitting of a pair to its hop](relayed-pair-fragments.md).

**Found by** the `record4` tester, a model. Script: `record4-upgrade-forgets-narrow-hop`. Promises O14, O15 and C13.

**How it showed.** Every path dropped packets of over 1,300 bytes. Each upgrade of an end lost its long packets for 0.3 to 0.5 s, and a rollback for 0.7 s.

**Cause.** The pair takes its width from what its hop has learnt about frames, and its own limit then lapses. Only that limit was handed over.

**Fix.** What the hop has learnt is handed over too. The pair's width is saved as its limit, which an earlier release reads. The script then lost nothing at widths of 1,000, 1,300 and 1,380.

**Tests.** `TestUpgradeKeepsARelayedPairFittedToItsHop` lost 31 packets before, and `TestRelayedPairFitsFramesThatWouldBeFragmented` now has an upgrade too. Both are in `internal/sim`.

**A false width** came from that fix. The `vloss4` tester, a model, saw a pair step to a wide direct path after an upgrade and show a `path_mtu` of 1268 for up to 40 s. Nothing was lost.
The successor takes the saved width for the pair's own limit, which lasts until the next search. Saving only the pair's own limit cured that, but a rollback then lost its 31 packets again, which is worse.

**Second fix.** That cure, now that no rollback goes beyond da8302b, which reads the hop's width. `TestPairForgetsItsHopsWidthOnADirectPathAfterAnUpgrade` failed before. An upgrade from da8302b still shows it once, as that build saves the wrong limit.
