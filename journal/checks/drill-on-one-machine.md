# The fleet drill on one machine

The drill of 900 hosts needed VMs. After the fixes that followed b7a7fb0 it ran on one machine of 32 cores, with a namespace for each of 12 machines, joined by veths through one router.
Each had two cores of its own, by `taskset`. The plan was `--hosts-per-machine 30 --lanes-always --max-file 1000000`, with three sites of four machines.

| Hosts | Code | Cores | Outcome |
|---|---|---|---|
| 24 | Before aef924b | Shared | Every promise held |
| 90 | Before aef924b | Starved | Promise 4 broke |
| 600 | Before aef924b | 24, beside other work | No result: the daemons were not ready 70 s after they were started |
| 360 | aef924b, seed 152936976 | 24, of which two machines' were shared with compilers | Promise 4 broke, with 127 stalls. 72 of them were at the server of one of those machines |
| 360 | The same, and the same seed | 24, with nothing else on them | Every promise held |

The last run was made to test the guess that the compilers were the cause. One run each way supports that, and does not prove it.
The whole machine was 50 to 65% busy, so those 24 cores had little to spare.

Its figures are in [the later entry](drill-of-900.md#earlier-runs). One mixed pair of 768 took 6.8 s to meet after the restart, where the 99th percentile was 1.2 s. The drill does not judge that, and it is not traced.

At 2c735f4, after the last fix, 360 hosts held every promise again, in one run. The slowest first answer after the restart took 1.3 s between Laneways and 1.6 s in a mixed pair.

At 1d09b9ca, 270 hosts on 18 cores held every promise, in one run with seed 91315126, while other tests used the other cores. With a path dead, no pair with a Laneway was silent for over 0.5 s.
A site that was down for 5 s silenced Laneway pairs for up to 7.7 s, mixed ones for 8.3 and Nebula pairs for 7.2.
