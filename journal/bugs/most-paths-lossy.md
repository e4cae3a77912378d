# With most paths lossy, a search missed the sound one (in part open)

> **Open: flows take over 3 s to resume.** A lossy path is left late if seven of eight are lossy. Take a faulty link down.

**Found by** `record-chaos --fleet new --faults narrow,narrow,lossy,slower,gentle`, seeds 11 and 13, the script of a tester that is a model. Promises B4, D5.

**How it showed.** With seven paths of eight losing 30%, a relayed pair behind NATs now and then stalled for 3 to 5 s. It needs four searches to succeed.

**Causes and fixes.** Each row adds to those above it, and counts the simulated pairs that still lost packets after 3 s.

| Cause | Fix | Of 400 |
|---|---|---|
| | None | 153 |
| Lossy paths answer too, and a search screened only 15 of those that did | The trials double as the rounds do | 96 |
| The search ended as its widest round left, and a raised tolerance of loss put off the next | That round is given three timeouts | 37 |
| A Punch went once, by the lossy path | It goes three times if no lane works | 5 |

The first two apply only between Laneway hosts. With lanes they apply only while the base is in trouble and no path has a queue, since wider trials left `TestLanesFollowDemand` a lane short on one full path.

**Once hops [had lanes](../relay-lanes.md)**, the loss made these flows heavy, and the test's scene showed two more causes.

| Change | Of 160 |
|---|---|
| Frames as lane data, with wide trials only where there are no lanes | 50 |
| Wide trials with lanes too, as above | 21 |
| A search tries at once each path that the peer's NAT opens. It used to end with 70 such paths untried. Alone | 48 |
| Both. **Kept** | 7 |
| Both, with `lanes.count: 0` | 0 |

Wrong guesses, each beside the second row: more copies of a Punch (21), not counting such loss as holding flows back (24 and 25), and suspecting a path whatever the usual loss (26).

**Tried in vain.** Four times as many trials as in the second row gave 100. Answering every run of probes by the way back too gave 106.

**Cost.** Where every path is lossy, a search can screen 126 paths with seven small probes each, within the host's budget.

**Still open.** The last misses were not traced. The test's own scene had 10 in 400, down from 142, and now has 2 in 160.
Judging a path [against the best other](../peer-records.md#the-best-other-path) took it from 14 in 400 to 9, which may be chance.

**With lanes on the hops** it was 13 in 300, and traces showed two more causes.

| Cause | Fix | Of 300 |
|---|---|---|
| Idle lanes were tested only for dead paths, so flows found the lossy ones in turn | A move off a lossy path has them tested for loss | 11 |
| A lane opened on a lossy path, and idle lanes held the good ones | Its flows go to the others once the base has answered 37 probes in a row. On a lossy link, a lane's first path is tested for loss | 6 |

These counts are small, and only the whole fall is likely to be more than chance.

**Test.** `TestRelayedPairBehindNATsFindsTheOneSoundPath`, in `internal/sim`, fails at over 4 misses in any of four batches of 40. Any fewer are an expected failure.
