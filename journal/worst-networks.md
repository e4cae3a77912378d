# The worst drawn networks

`random` and `farm` had medians at the ideal, and [5th percentiles](window-on-unseen-networks.md) of 84 and 88, where 90 was asked. `recovery` took [5.4 s](checks/first-windows-timed.md), where 5 were asked.
Figures are from `simbench`, in % of the ideal, unless they say "lab". The timelines of the worst of seeds 1 to 80 gave the causes.

## `random`

Nine seeds were under 90. The two changes touch different seeds, as the first needs policers.

| Cause | Change | Seeds | Before | After |
|---|---|---|---|---|
| Behind policers, lanes were added only while *all* were full. Some lane had always just moved, so 36 transfers kept to 8 of 28 paths | Half of them must be | 76, 39 | 32, 58 | 92, 93 |
| On long paths the first flights of all transfers crossed the base together, before any was a stream. CUBIC lost a segment at a window of 10, and then grew by half a segment a round trip | There, connections that begin together turn heavy at their first full segment | 21, 34, 24, 69 | 73, 76, 77, 84 | 97, 100, 97, 100 |
| BBR on policers, or beside other hosts' BBR | None | 68, 48, 23 | 65, 79, 86 | 63, 82, 84 |

Asking for three quarters of the lanes had been [dropped](policers-and-throttles.md), since `wan` gained nothing. It draws at most 12 paths, of which eight lanes fill most.

The second change costs a stream for each of several short answers that are asked for together. So it applies only where a round trip is over 20 ms or a path is full,
and not once light flows are so many that they are shared out, as a gateway's are.

### On fresh seeds it is still missed

Seeds 9001 to 9100 happen to have almost none of those two faults. **Their 5th percentile is 77, before and after.** Eighteen were under 90, and 16 are. *After* has all of that day's changes, the window's too.

| Seeds | Cause | The experiment that removes it |
|---|---|---|
| 12, ten of them BBR | Other hosts' TCP keeps more of the paths than it does beside the ideal. In the five timelines that were read, every path was full | Without those hosts, 62 to 89 becomes 90 to 103 |
| 9034, 9076 | BBR inside a window, behind policers, with 200 to 300 moves | With `lanes.windows` off, 65 and 69 became 93 and 76 |
| 9063 | 19 CUBIC transfers on long paths, of which ten grow slowly. They probably began on lanes that were taken | None was made |
| 9031 | 85 transfers, both ways, in 6 ms queues. **It had 88 before, and has 65**, by the second change above, which here acts on short but full paths | Without it, 65 and 77 on two draws become 86 and 87. Keeping it to long paths gives 88. That came too late to be tested, and is `experiments/placement/first-flights-on-long-paths-only.patch` |

Counting a turn of several moves as several vain ones changed nothing on eight seeds with policers.

## `farm`

**Missed: the 5th percentile is still 88**, on seeds 9001 to 9100. Twelve are under 90. In most, several tunnels carry files that take a path a second or so.
Each file's path is chosen by a tunnel that knows nothing of the others' choices, and a transfer in slow start makes no queue to be seen. A collision then takes much of a file's life to find and undo.

| The worst 16 of those seeds | Mean |
|---|---|
| As they were picked | 87.9 |
| With other random choices by the daemons. Compare the rows below with this | 90.0 |
| **On 200 paths of the fastest rate, where transfers hardly collide** | 99.4 |
| **With every transfer endless** | 97.4 |
| An unlimited probe budget; the same with 48 candidates | 89.7; 90.1 |
| Answered probes of failovers and handshakes cost the budget nothing, and looks for faster paths come last | 89.5 |
| Idle lanes are probed at each SYN, so that the first choice is on fresh news; twice | 89.7, 90.3 |
| A flow of any age may take a better idle lane | 88.9 |
| Rates settle in 4 round trips, not 8 | 88.4 |
| `lanes.windows` off | 86.4 |

Those trials are in `experiments/placement/farm-trials.patch`. Not tried: one map of the paths for all of a server's tunnels. Order of arrival cannot give it, as each peer has its own clock.

On the worst of seeds 1 to 80, the budget did matter. Up to three quarters of the trains for turns were refused, and two moves in five were of a base, each with a proof of 2.8 kB.
Those proofs now come last. That took the worst 24 from 92.8 to 93.8, which is about twice the noise, and an unlimited budget gave 94.2. On such a server, light flows may now wait longer for a quicker path.

## `recovery`

Trains go on probing a dead spare, so it failed again as each hold-down ended, and the next was twice as long. Paths that came back after 3.5 s then sat out up to 4 s more.
The doubling is meant for a path that flaps. A spare that has been silent through a whole hold-down now ends the next with its first answer. It must still lose nothing for a second, and pass its probation.

The time to 95% was 2.4 s by the median of 12 seeds, and 5.1 at worst. It is 2.0 and 3.4, of 24.
In the lab, on four cores, it took 2.4 and 2.0 s, and the old code 5.8 s on the first of those seeds. Time ran out before a third.
