# Striping against its targets

A model that did not write [striping](striping.md) timed 85ca8077 against da8302b, in turn, on 32 EPYC vCPUs. It changed no code.
Nine `lanelab bench conns/…` cases ran side by side, on three cores each, for 7 s, with fresh seeds. Cells are % of one link, as the median (worst) of three.
**The second run was on a noisy host** (309 s of vCPU wait, 7 to 29% of packets overdue), and gave nearly every worst figure. The first had 127 s, and the third 21.

| Case | Target | da8302b | CUBIC | BBR | By the median |
|---|---|---|---|---|---|
| 1 ms | 90 | | 98.5 (95) | 89.6 (68) | BBR just missed, not traced |
| 10 ms | 90 | 12 | 98 (89) | 99 (92) | Met |
| 40 ms | 90 | | 95 (85) | 93 (71) | Met |
| 80 ms | 90 | 31 | 97.5 (97) | 96 (82) | Met |
| Jitter | 90 | | 98.5 (84) | 99 (82.5) | Met |
| Unequal rates | 90 | | 85 (67.5) | 98 (73) | CUBIC missed, not traced. The quietest run had 98 |
| Cross traffic | 90 | | 97 (82) | 96.5 (86) | Met |
| 0.1% loss | 90 | 5 | 98 (82) | 98 (77) | Met |
| Policers | 80 | 12 | 93 (89) | 90 (58) | Met |
| A cap on each 5-tuple | 80 | 12 | 91 (82) | 92 (62.5) | Met |
| Two connections (BBR at 40 ms) | 90 | 24 | 98 (93) | 104 (76) | Met |
| Three, likewise | 90 | 36 | 98 (94) | 100 (97) | Met |
| 0 to 40 ms apart | 75 | 17 with BBR | 112 (104) | 82 (55.5), of six | Three of the six missed, not traced. None was below da8302b |

Not measured: 8 × 2.5 Gbit/s, real programs' times, and the stall at a path's death, whose command printed no figure.

In `simbench 1/random`, seeds 7100 to 7123, the median is 102 and six are under 90. Five of those are BBR, four of them on 15 to 27 short paths (69 to 84).
The sixth is CUBIC on 11 policers (72). Over eight seeds, `1/policers` has 99 (75), `1/two` 103 (56), and `1/share` takes 162% of an equal share.

## The two tests that 0aff830 loosened

With their first limits they fail on these of seeds 1 to 30. [A later entry](striping-policers.md) restores them.

**One policer: pinned for 36% of the time on seed 3, and 3% on seed 24.** Seed 24 is below the loose limit too. `stripe.Policy` wrongly concludes that the lanes are apart:

- In three of four wrong verdicts, the lane that stayed sent almost no new datagrams from 50 to 100 ms into the trial, which ends it early.
  A guess, untested: the merged window overruns the policer, and the lane then sends only repairs, which the meter leaves out.
- In the fourth, it carried 5,329 datagrams a second, where 5,720 were needed.
- A wrong verdict lets the lanes grow from 8 to 12, and a second stands for 20 s.

Worth trying: count bytes acknowledged, and merge delivered rates in place of windows.

**After a reload: 5.0 of 8 paths on seed 26.** No trial ran. The scheduler moved lanes for 56 ms, and then moved none of them again. Why was not traced.
