# Striping behind policers

[Striping](striping.md) missed on many policers, and took too much of one that it shared. [Two of its tests](striping-targets.md#the-two-tests-that-0aff830-loosened) had been loosened.
Figures are from `simbench`, unless they say "lab". In each table, a row adds to the last.

## Many policers

`1/many` has 24 policers of 30 Mbit/s. Cells are the mean and worst % of one link, on seeds 1 to 8, with CUBIC.

| Cause | Change | Result |
|---|---|---|
| | None | 58, 30 |
| Most legs were in the *competing* state, so the scheduler did not take them for policed, and never moved them | One that overflows with no queue counts as policed | 65, 36 |
| The scheduler called for lanes, striping declined for the moment, and the next call then needed a gain of 30% | No gain is needed unless lanes were added | 74, 68 |
| A new leg that lost its whole first flight stalled the stream for a first timeout of 200 ms | It takes its round trip from the other legs | 76, 67 |
| A trial of one lane costs half a second, and came again after 5 s | One that fails clearly stands for 20 s | 79, 71 |
| **The sender's queue slowed CUBIC while it had only eight lanes, or the trial's one.** It then needed over ten seconds to fill 24 | No drops for 750 ms after a stream gains or loses legs. Its wait is still bounded | 94, 85, on seeds 101 to 108 |

On those fresh seeds the old code has 59, 35. Eight policers went from 98, 89 to 99, 97, and two from 92, 65 to 100, 109. Means count each seed as 100 at most.
It ends with 27 to 64 lanes, so several share each policer.

The first change at first applied to every leg. Pinned lanes then made vain moves, and `policers` fell from 98, 90 to 93, 77 on 16 seeds. It now applies only to striped legs, and `1/many` has 93, 86 on seeds 401 to 408.

In the lab, `net/paths=24,mbit=15,policer=true,out=1` had 58 and 33% of capacity before, and **72 and 70 after, so real daemons still miss 80**. That was two seeds of 12 s on four cores, and was not traced.
Its lanes made 11 and 29 moves, where the simulation's make about 60, and probes took 3 to 4%.

These gained nothing beyond the noise of about 3: starting a new leg at 4 datagrams or at half of another's window, adding lanes for a smaller gain, and moving only the slowest lanes or none.

## One policer, beside another host's CUBIC

The guess had been that the merged window sends only repairs. Traces of the trials showed other causes.

| Cause of a wrong verdict, or of too large a share | Change |
|---|---|
| The scheduler moved the one lane during the trial, and after it. Each move starts a window afresh | No moves while all lanes are taken to share a policer |
| TCP sent nothing for 100 ms, as it awaited what the other lanes had lost | The trial begins again after such a stall |
| A lane that had most of the rate already had to keep 88%, which one cut undoes | It may lose 30% |
| The lane was cut twice as it found the policer | It takes the others' state |
| The other connection's burst cut it two or three times | A narrow failure is tried again after 1.25 s |
| When a verdict lapsed, old probes kept some lanes out, and their return counted as proof that they were apart | All return |
| **The lane had learnt what its own legs lost to each other as the path's own loss, and ignored it.** It kept 88% of the policer even after a right verdict | It forgets that |

Cells are the median and largest % of an equal share. No one change is enough: with the first three the median was still 167, and forgetting took it from about 170 to 149.

| | Before | After | Not striped |
|---|---|---|---|
| From 3 to 12 s, 24 fresh seeds | 176, 196 | 149, 211 | 139, 153 |
| From 3 to 40 s, 12 others | 155, 178 | 132, 158 | 124, 131 |

**So it still takes 6 or 7% more than one pinned connection**, where it took 25% more. Each trial needs 0.4 s of all the lanes, and the other connection then takes 2 or 3 s to come back.
Up to one first trial in eight fails narrowly, since half of the rate is just what one of two policers would leave. The rest of the excess is any leg's. This was not run on real daemons.

## The two tests

Both have their first limits again. *One policer* passes seeds 1 to 30.

*After a reload* still fails on seed 26 of those, with just under 5 paths of 8. That is CUBIC's growth, and not the scheduler: the lanes are on all eight paths, no window is full, and nothing is dropped.
The connection left slow start on one path, before the reload. It fills 3.1 paths after 1 s, 5.0 after 6 and 7.6 after 11. With BBR, the same seed has 7.6 after 2 s.

## BBR on paths far apart

The worst run of `conns/1/spread` had 53%. The simulation confirms [the suspected cause](bbr-floor.md#what-is-left): the handshake crosses a base that is quick both ways, before there are any lanes.

| Of 24 seeds | BBR's least round trip | Mbit/s, from 3 to 7 s | From 13 to 16 s, once it has forgotten that |
|---|---|---|---|
| 5 | 5 to 12 ms | 193 to 389 | 490 to 582 |
| 19 | 22 to 37 ms | 470 to 574 | 482 to 580 |

It was not mended. Only a delay for every new connection would, before anything is known of the paths.
