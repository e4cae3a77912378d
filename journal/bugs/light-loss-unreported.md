# Steady loss under light traffic went unreported

**Found by** the `operator3` tester, a model. Script: `operator3-light-loss-unreported`.

**How it showed.** At 2 packets a second and 15% loss, `lane_loss` was in 0 readings of 107. With b7a7fb0 it was in 35 of 94, so `LanewayPathLosing` could not fire.

**Cause.** The figure [needs 15 losses](light-loss-reads-as-heavy.md), but ended after 5 s with none. The problem also needed a loss in the last second or so. Both times suit only heavy traffic.

**Fix.** The history notes which shares filled within one Summary. If two did, the figure ends as before. Otherwise it is of light traffic, and stands until ten losses were due, or for 100 packets or a minute.
`status --json` then has `tx_loss_light` or `rx_loss_light`, and the problem needs no recent loss. The script has it in 78 readings of 84, with no break.

A lesser loss that goes on kept the old figure for 300 packets. It now ends after 100 that have 15 losses fewer than were due (`TestALesserLossEndsTheFigureOfLightTraffic`).

The receiver also took four lost Summaries in a row for the end of the loss, and read 0 while 15% went on. It now keeps its history if the next one's totals show that (`TestTheReceiversFigureOutlastsLostSummaries`).

**Failed attempts.**
- Ending it at 10 losses fewer dropped a true figure in 6 runs of 120, over 60 seeds. With 15, or with no such rule, that happens in 4.
- The 100 packets were first counted from the start of the share, which wiped the history too soon. So did five losses due in place of ten.
- Keeping every history that long let one lost packet bring back the 35% of a burst that had ended (`vfleet-old-loss-returns` and `vblock-old-loss-returns-at-1pps`, by testers that are models).
- Calling it light if most shares were slow kept the figure of a burst of 2 s, in 15 seeds of 60. Requiring all five lost a true figure in 6 of 60, as a run of losses is learnt at once.
- Dropping the need for a recent loss everywhere was rejected, untried: a transfer that filled its link would be blamed on the path once it ended.

**The figure is of the past.** The figure of light traffic outlasts its fault by up to a minute, as a few dozen packets cannot tell its end from chance. If a lesser loss goes on, it stands for 100 packets or more, and for 300 if the two differ by under 15 points. Before, it showed only for 2 s after each loss in that time.
Five rules for ending it sooner had each lost true figures, so no sixth was tried. What was false was the present tense. `status` now says that a path "has lost" packets "between 55 s and 14 s ago", and the JSON has `tx_loss_age` and `rx_loss_age`.
The time of the last loss was not chosen as its age, as one stray loss would make an old figure look new.

**Tests.** `TestSteadyLossOutlastsThePausesOfLightTraffic`, `TestSteadyLossIsReportedBetweenTwoLosses`, `TestLossOfABurstIsNotLeftToLightTraffic` and `TestOneLossDoesNotBringBackAnOldBurst`.
`TestTheFigureOfARecentBurstSaysWhenItWasMeasured` replaces an expected failure that wanted the figure gone 13 s after its fault. `TestLossOfLightTrafficIsReportedWithItsAge` has the words.

**Two false all-clears** showed when a change to path control redrew these tests' losses. At 15% loss, 49 datagrams in a row arrived, which disproved a median of 20%. The least share now counts instead.
And a receiver heard no Summary for 5.4 s, so under heavy loss each is now sent twice. Over 40 seeds, those failures went from 3 to 0. One false alarm at 2% loss remains, on seed 10.
