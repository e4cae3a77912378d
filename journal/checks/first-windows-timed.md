# The first whole build with windows, timed

The manual's figures [mixed many builds](earlier-figures.md), so a model timed 9ae20f1 with [one plan](../../experiments/figures). [A later sitting](round-timed.md) has replaced these figures in the manual.

It ran in turn with da8302b on a 32-vCPU Zen 3 VM that ran nothing else. Both were built with the flags and cipher library of `scripts/release`. Cells are the median and range of seeds 7361 to 7363. No trial failed a check, and none was run again.

- Fast cases ran alone, many for only 2 to 6 s. The VM's host was busiest on the first seed: its vCPUs waited for 201 s in all, against 31 on each of the others.
- Slow cases ran side by side, on 1 to 8 cores each. The lab was over 1 ms late with up to 9% of their packets, and up to 30% in `dead` and the light NAT cases.
- A target marked × is a ratio of medians. Where ranges overlap, as in `fabric100` and `flows1000`, the gain is not shown.

## Lane windows

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `loss10` | % of capacity | 90 | 102 (101–102) | 40 (39–41) | Met |
| `loss40` | % of capacity | 90 | 100 (100–101) | 12 (12–14) | Met |
| `main-loss` | % of capacity | 85 | 98 (98–100) | 22 (19–24) | Met |
| `shallow` | % of capacity | 90 | 90 (88–92) | 45 (45–50) | Met, but not in the worst run |
| `main-wan` | % of capacity | 90 | 96 (89–97) | 47 (36–53) | Met, but not in the worst run |
| `main-policer` | % of capacity | 90 | 94 (90–95) | 67 (62–72) | Met |
| `spread-warm` | % of capacity | 90 | 99 (97–99) | 37 (37–58) | Met |
| `files80` | % of capacity | 85 | 65 (56–66) | 44 (42–44) | **Missed** |
| `trunk40x2` | % of ideal | 95 | 101 | 88 (86–89) | Met |
| `recovery` | s | 5 | 5.4 (4.6–5.6) | 5.2 (4.0–27.3) | **Missed** |
| `throttled` | s | 5 | 1.3 (1.2–1.3) | 4.7 (4.0–4.9) | Met |
| `share/100ms/1v1` | Others' % of equal | 80 | 137 (135–149) | 102 (62–104) | Met |
| `share/100ms/4v4` | Others' % of equal | 80 | 104 (86–105) | 78 (76–79) | Met |
| `share/100ms/8v1` | Others' % of equal | 80 | 107 (98–107) | | Met |
| `share/100ms/late` | Others' % of equal | 80 | 108 (101–122) | | Met |
| `share/20ms/1v1` | Others' % of equal | 80 | 73 (57–91) | | **Missed** |
| `share/20ms/4v4` | Others' % of equal | 80 | 100 (94–102) | | Met |
| `share/20ms/8v1` | Others' % of equal | 80 | 104 (100–112) | | Met |
| `share/20ms/late` | Others' % of equal | 80 | 101 (97–102) | | Met |
| `share/2ms/1v1` | Others' % of equal | 80 | 83 (75–87) | | Met, but not in the worst run |
| `share/2ms/4v4` | Others' % of equal | 80 | 95 (93–98) | | Met |
| `share/2ms/8v1` | Others' % of equal | 80 | 108 (103–109) | | Met |
| `share/2ms/late` | Others' % of equal | 80 | 95 (91–101) | | Met |
| `share/policer/1v1` | Others' % of equal | 80 | 83 (77–105) | | Met, but not in the worst run |
| `share/policer/4v4` | Others' % of equal | 80 | 97 (94–98) | | Met |
| `share/policer/8v1` | Others' % of equal | 80 | 100 (99–104) | | Met |
| `share/policer/late` | Others' % of equal | 80 | 97 (97–100) | | Met |
| `main` | Gbit/s | × 0.95 | 18.5 (18.4–18.6) | 18.6 (18.5–18.6) | Met: × 0.99 |
| `main` | Gbit/CPU-s | × 0.95 | 2.71 (2.42–2.77) | 3.04 (2.75–3.20) | **Missed**: × 0.89 |
| `unshaped8` | Gbit/s | × 0.95 | 38.4 (38.4–44.5) | 39.9 (39.6–44.7) | Met: × 0.96 |
| `unshaped8` | Gbit/CPU-s | × 0.95 | 3.36 (2.93–3.39) | 3.05 (2.82–3.17) | Met: × 1.10 |
| `busy/300/open` | Gbit/s | × 0.95 | 6.8 (6.7–7.9) | 5.2 (4.8–5.3) | Met: × 1.30 |
| `busy/300/open` | Gbit/CPU-s | × 0.95 | 3.40 (3.36–3.94) | 2.61 (2.43–2.67) | Met: × 1.30 |
| `calls` | Median ms | × 1 | 3.6 (3.4–3.8) | 3.2 (3.0–3.5) | **Missed**: × 1.12 |
| `calls` | p99 ms | × 1 | 8.3 (7.7–9.0) | 6.8 (6.2–7.4) | **Missed**: × 1.22 |
| `rpc-full` | Median ms | × 1 | 3.5 (2.6–4.4) | 1.8 (1.3–1.8) | **Missed**: × 1.98 |
| `rpc-full` | p99 ms | × 1 | 8.1 (6.4–8.4) | 5.9 (5.8–6.2) | **Missed**: × 1.37 |

`share/100ms/1v1` meets its target at our own cost: our transfer has 64 (51–66)% of an equal share, where da8302b's has 98. `two-core` has no target, and fell from 14.4 Gbit/s to 12.7.
Not measured: the 5th percentiles of `farm` and `random`, and the pace toward a Nebula with offloads.

## One connection

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `conns/1/1ms` | % of one link | 90 | 99 | | Met |
| `conns/1/10ms` | % of one link | 90 | 99 (98–99) | | Met |
| `conns/1/40ms` | % of one link | 90 | 96 (93–96) | | Met |
| `conns/1/80ms` | % of one link | 90 | 98 (96–99) | | Met |
| `conns/1/1ms+bbr` | % of one link | 90 | 93 (93–94) | | Met |
| `conns/1/80ms+bbr` | % of one link | 90 | 99 (96–99) | | Met |
| `conns/1/jitter` | % of one link | 90 | 98 (98–99) | | Met |
| `conns/1/unequal` | % of one link | 90 | 99 | | Met |
| `conns/1/cross` | % of one link | 90 | 98 (97–98) | | Met |
| `conns/1/loss` | % of one link | 90 | 99 | | Met |
| `conns/1/policers` | % of one link | 80 | 103 (102–104) | | Met |
| `conns/1/flow-cap` | % of one link | 80 | 94 (92–97) | | Met |
| `conns/1/spread` | % of one link | 75 | 92 (53–100) | | Met, but not in the worst run |
| `conns/2/10ms` | % of one link | 90 | 98 (98–99) | | Met |
| `conns/3/10ms` | % of one link | 90 | 98 | | Met |
| `conns/1/main` | Gbit/s: 17, or 85% of `single` | 9.4 | 8.7 (7.9–9.9) | | **Missed** |
| `lone-dead` | ms | 300 | 44 (42–441) | | Met, but not in the worst run |

Not measured: real programs, and BBR on the other networks, which [an earlier sitting](../striping-targets.md) has.

## NATs and relays

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `relay2` | % of capacity | 90 | 86 (86–87) | 12 | **Missed** |
| `relay60` | % of capacity | 90 | 85 (84–86) | 12 | **Missed** |
| `nats-init` | % of capacity | 90 | 85 (84–85) | | **Missed** |
| `nat-gateway` | % of capacity | 90 | 101 | 73 (68–83) | Met |
| `nat-download` | % of no NAT | 95 | 100 (99–100) | 46 (41–54) | Met |
| `nat-sessions` | Sessions | 32 | 32 | 46 (46–47) | Met |
| `nat-sessions` | To one port | 16 | 16 | 35 (32–35) | Met |
| `nat-sessions-light` | Sessions | 2 | 5 | 5 | **Missed** |
| `nat-start` | ms | 400 | 365 (217–424) | 211 (174–348) | Met, but not in the worst run |
| `relay-pings` | Control datagrams | 1 | 1.3 | 13.6 (13.5–13.8) | **Missed** |
| `relay-dead` | ms | 3,000 | 625 (618–1,036) | | Met |

Capacity does not allow for a relay's frame. `relay-dead` stands in for the recorded chaos run that the target names.

## The processor

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `fabric100` | Gbit/s | × 1.3 | 47.0 (43.3–47.4) | 45.0 (39.1–47.7) | **Missed**: × 1.04 |
| `unshaped8` | Gbit/CPU-s | × 1.3 | 3.36 (2.93–3.39) | 3.05 (2.82–3.17) | **Missed**: × 1.10 |
| `unshaped32` | Gbit/CPU-s | × 1.3 | 2.66 (2.65–2.72) | 2.69 (2.60–2.78) | **Missed**: × 0.99 |
| `relay` | Gbit/CPU-s | × 1.5 | 4.16 (3.43–4.33) | 4.03 (3.06–4.75) | **Missed**: × 1.03 |
| `flows1000` | Gbit/s | × 1.5 | 29.8 (27.8–39.0) | 29.3 (24.5–34.3) | **Missed**: × 1.02 |
| `gateway-flows` | Connections/s | 10,000 | 2,993 (2,679–3,928) | 2,546 (2,364–2,706) | **Missed** |
| `rpc-idle` | Median ms, against Nebula 1.11.1 | × 1 | 0.56 (0.52–0.70) | 0.53 (0.52–0.69) | **Missed**: × 1.06 |

In the last row, the column for da8302b holds Nebula's figure. No Xeon was at hand.

## The rival and the baseline

The quiet VM takes only two commits of this repository, so these ran on a 32-vCPU Zen 5, on seeds 73610 to 73612. [The baseline](../baseline.md) and the rival are plain builds.

| Gbit/s; Gbit/CPU-s | 9ae20f1 | 5efdba6 | The rival |
|---|---|---|---|
| `main` | 18.2 (17.7–18.2); 3.28 | 16.6 (12.9–17.2); 1.92 | 9.2 (8.7–11.1); 1.71 |
| `unshaped8` | 36.8 (34.6–49.6); 4.80 | 32.8 (27.4–41.1); 2.98 | 23.9 (19.0–24.1); 2.71 |
| `single` | 17.7 (17.0–20.1); 4.91 | 8.7 (5.8–8.9); 2.45 | 7.1 (6.8–7.9); 2.99 |

That machine was noisy, for a reason that was not traced. Every subject was slower in `unshaped8` than in the trial below, and `main-loss` had 76 to 95% of capacity.
In `trunk`, on four cores, two thirds of our packets were overdue and we carried 0.27 Gbit/s. The trial had a tenth overdue and 0.37, which fills the paths. `trunk40x2` on the quiet VM suggests no regression.

## Every run

`new` is 9ae20f1, `old` is da8302b, and `multiport` is the rival. [The driver](../../experiments/figures/measure.py) names the figures. On the Zen 3, by seed:

```
main|new gbit=18.5,18.4,18.6 cap=101,100,101 cpu=2.42,2.71,2.77|old gbit=18.5,18.6,18.6 cap=101,102,101 cpu=2.75,3.2,3.04
main-loss|new cap=97.8,99.8,98.5|old cap=18.6,23.5,21.9
main-policer|new cap=90.3,94.5,95.4|old cap=67.2,71.9,62
main-wan|new cap=96.8,89.1,96.1|old cap=36.1,53,47.4
fabric100|new gbit=43.3,47.4,47 cpu=2.64,2.59,2.83|old gbit=39.1,47.7,45 cpu=2.54,2.93,2.83|bare gbit=82.6,81.4,82.6
two-core|new gbit=11,12.7,14.5 cpu=2.93,3.37,3.74|old gbit=12.7,14.4,14.6 cpu=3.51,3.84,3.92
unshaped8|new gbit=38.4,38.4,44.5 cpu=2.93,3.39,3.36|old gbit=39.6,39.9,44.7 cpu=2.82,3.17,3.05
unshaped32|new gbit=44,49,50 cpu=2.65,2.66,2.72|old gbit=38.4,44.9,46 cpu=2.6,2.69,2.78
single|new gbit=10.3,11.5,11.1 cpu=3.18,3.63,3.44|old gbit=7.82,9.8,10.2 cpu=2.77,3.38,3.38
flows1000|new gbit=29.8,39,27.8 cpu=1.73,2.01,1.48|old gbit=24.5,34.3,29.3 cpu=1.47,1.7,1.44
relay|new gbit=24.1,28,20.6 cpu=4.16,4.33,3.43|old gbit=4.96,6.04,4.21 cpu=4.03,4.75,3.06
stock-peer|new gbit=1.29,1.41,1.11|old gbit=1.15,1.46,1.31
stock-loss|new gbit=0.887,0.707,1.04|old gbit=0.666,0.613,0.651
rpc-idle|new p50us=565,524,702 p99us=963,875,1202|old p50us=600,587,767 p99us=959,926,1437|nebula p50us=531,518,685 p99us=854,868,1204
rpc-full|new p50us=4363,2605,3524 p99us=8392,6368,8111 cap=102,102,100|old p50us=1777,1829,1301 p99us=6151,5755,5899 cap=98.6,99.5,85.3
udp64|new mpps=2.84,3.2,2.76|old mpps=2.73,3.24,2.54
gateway-flows|new udp=12500,12500,12500 tcp=2993,3928,2679|old udp=12500,12500,12500 tcp=2706,2546,2364
busy/300/open|new gbit=6.7,7.86,6.77 cpu=3.36,3.94,3.4 stall=873,725,761|old gbit=4.83,5.33,5.2 cpu=2.43,2.67,2.61 stall=1437,1122,959
loss10|new cap=101,102,102|old cap=39.5,39,40.9
loss40|new cap=101,99.9,100|old cap=13.5,11.8,12.1
lossy|new cap=99.4,98.6,97.7|old cap=28.8,31.7,30|nebula cap=37.5,35.5,37.8
shallow|new cap=87.8,90.4,91.5|old cap=44.8,44.9,50.4
spread-warm|new cap=99,97.2,99|old cap=58.2,36.8,37.1
files80|new cap=55.7,65.3,66.4|old cap=42.1,44,43.5|bare cap=40,36.3,38.8
trunk40x2|new ideal=101,101,101|old ideal=89,88.2,85.9
throttled|new cap=97.5,97.6,97.3 under95=1.3,1.2,1.3|old cap=73.7,67.5,73.1 under95=4.9,4.7,4
recovery|new to95=5622,5414,4619|old to95=4014,27288,5216
calls|new p50us=3766,3589,3362 p99us=8275,9037,7719|old p50us=3213,3465,3009 p99us=6778,7397,6226
dead|new stall=183,119,242|old stall=285,273,277
share/100ms/1v1|new others=135,137,149 ours=66,64.5,51.4|old others=61.9,102,104 ours=138,97.5,96
share/100ms/4v4|new others=86,104,105 ours=115,96.8,95.4|old others=76.5,77.7,78.9 ours=123,122,121
share/100ms/8v1|new others=97.5,107,107 ours=101,100,100
share/100ms/late|new others=122,108,101 ours=80.2,93.6,101
share/20ms/1v1|new others=91.3,73.3,57.4 ours=111,128,146
share/20ms/4v4|new others=94.5,102,100 ours=106,97.5,101
share/20ms/8v1|new others=100,104,112 ours=101,100,99.2
share/20ms/late|new others=101,96.9,102 ours=101,105,99.8
share/2ms/1v1|new others=87.4,74.9,83 ours=88.7,83.6,105
share/2ms/4v4|new others=95,93.4,98.5 ours=97.9,100,96.1
share/2ms/8v1|new others=103,109,108 ours=94.5,94.6,94.1
share/2ms/late|new others=101,95.1,91.4 ours=92.9,94.3,96.2
share/policer/1v1|new others=77.3,82.7,105 ours=119,115,90.3
share/policer/4v4|new others=94,97,98 ours=107,103,103
share/policer/8v1|new others=99.9,99.2,104 ours=101,101,100
share/policer/late|new others=100,96.7,97.2 ours=101,104,104
conns/1/main|striped gbit=8.65,9.93,7.93
conns/1/1ms|striped link=98.6,98.7,98.7
conns/1/10ms|striped link=98.6,98.5,98.8|new link=12.3,12.3,12.3
conns/1/40ms|striped link=95.7,92.6,95.5
conns/1/80ms|striped link=99.4,96.1,97.5
conns/1/1ms+bbr|striped link=92.6,94.3,92.6
conns/1/80ms+bbr|striped link=96.2,98.6,99
conns/1/jitter|striped link=98.3,98.6,98.5
conns/1/unequal|striped link=98.6,98.7,98.7
conns/1/cross|striped link=97,97.5,97.6
conns/1/loss|striped link=98.6,98.6,98.6
conns/1/policers|striped link=102,104,103
conns/1/flow-cap|striped link=97.3,93.8,92
conns/1/spread|striped link=100,92.4,52.6
conns/2/10ms|striped link=98.4,98.8,98.5
conns/3/10ms|striped link=98.4,98.4,98
lone-dead|striped stall=44.3,441,42.3
relay2|new cap=85.6,85.8,87.2 overdue=6.66,7.24,5.85|old cap=12.2,12.2,12.2
relay60|new cap=85.6,84.2,85.1 overdue=6.43,7.36,5.41|old cap=12.2,12.2,12.2
nats-init|new cap=84,84.9,85.3 overdue=8.47,8.72,7.82
nats-mixed|new cap=84.9,85.3,85.2 overdue=8,6.04,7.43
nat-gateway|new cap=101,101,101|old cap=72.8,68.2,82.6
nat-download|new nonat=98.7,100,100|old nonat=45.9,54.4,41.4
nat-sessions|new sessions=32,32,32 port=16,16,16|old sessions=46,47,46 port=32,35,35
nat-sessions-light|new sessions=5,5,5 port=4,4,4|old sessions=5,5,5 port=4,4,4
nat-start|new p50ms=217,424,365|old p50ms=348,174,211|nebula p50ms=2183,2176,2267
relay-pings|new control=1.33,1.33,1.33|old control=13.6,13.8,13.5
relay-dead|new stall=618,625,1036 udpstall=330,326,333
```

On the Zen 5, with subjects in the order in which they ran. Those of `trunk` and `loss40` ran side by side:

```
main 73610|new gbit=18.2 cap=99.1 cpu=3.25|multiport gbit=9.16 cap=50 cpu=1.89|baseline gbit=12.9 cap=70.3 cpu=1.92|nebula gbit=0.952 cap=5.19 cpu=0.381|bare gbit=13.8 cap=75
main-loss 73610|bare gbit=6.02 cap=32.8|new gbit=14 cap=76.4 cpu=2.97 overdue=13.5|multiport gbit=3.55 cap=19.4 cpu=1.12
unshaped8 73610|baseline gbit=27.4 cpu=2.88|bare gbit=133|new gbit=34.6 cpu=4.71|multiport gbit=19 cpu=2.64
single 73610|baseline gbit=5.76 cpu=2.28|bare gbit=26.4|new gbit=17 cpu=4.91|multiport gbit=7.12 cpu=2.99
flows1000 73610|new gbit=17.7 cpu=2.33|multiport gbit=14.7 cpu=1.49
rpc-idle 73610|new p50us=748 p99us=2182|multiport p50us=822 p99us=2291
gateway-flows 73610|new core=96.6 udp=12500 tcp=3915|multiport core=93.2 udp=12500 tcp=5166
trunk 73610|bare gbit=0.239 overdue=3.15
loss40 73610|new gbit=0.743 cap=101 cpu=0.422
trunk 73610|multiport gbit=0.269 cpu=0.164 overdue=31.2
trunk 73610|new gbit=0.265 cpu=0.132 overdue=69.8
loss40 73610|bare gbit=0.0871 cap=11.9 overdue=29.4
loss40 73610|multiport gbit=0.0947 cap=12.9 cpu=0.0988
main 73611|multiport gbit=8.7 cap=47.4 cpu=1.6|baseline gbit=16.6 cap=90.5 cpu=1.94|nebula gbit=1.24 cap=6.75 cpu=0.4|bare gbit=14.3 cap=78|new gbit=18.2 cap=99.1 cpu=3.28
main-loss 73611|new gbit=16.5 cap=89.7 cpu=3.57 overdue=6.23|multiport gbit=4.15 cap=22.6 cpu=1.18|bare gbit=6.78 cap=37
unshaped8 73611|bare gbit=136|new gbit=49.6 cpu=4.8|multiport gbit=24.1 cpu=2.71|baseline gbit=41.1 cpu=2.98
single 73611|bare gbit=23.4|new gbit=20.1 cpu=5.32|multiport gbit=7.94 cpu=3.09|baseline gbit=8.88 cpu=2.45
flows1000 73611|multiport gbit=22.3 cpu=1.73|new gbit=38.8 cpu=2.9
rpc-idle 73611|multiport p50us=730 p99us=1916|new p50us=646 p99us=1180
gateway-flows 73611|multiport core=91.1 udp=12500 tcp=5273|new core=95.5 udp=12496 tcp=3492
trunk 73611|bare gbit=0.286 overdue=6.05
loss40 73611|new gbit=0.661 cap=90.2 cpu=0.37 overdue=2.23
trunk 73611|multiport gbit=0.225 cpu=0.141 overdue=27.1
trunk 73611|new gbit=0.265 cpu=0.127 overdue=71.5
loss40 73611|multiport gbit=0.1 cap=13.6 cpu=0.0887
loss40 73611|bare gbit=0.0877 cap=12 overdue=24.9
main 73612|baseline gbit=17.2 cap=94 cpu=1.86|nebula gbit=1.32 cap=7.19 cpu=0.424|bare gbit=11.8 cap=64.3|new gbit=17.7 cap=96.6 cpu=3.3|multiport gbit=11.1 cap=60.6 cpu=1.71
main-loss 73612|multiport gbit=4.41 cap=24 cpu=1.15|bare gbit=7.05 cap=38.5|new gbit=17.3 cap=94.6 cpu=3.6 overdue=6.53
unshaped8 73612|new gbit=36.8 cpu=4.91|multiport gbit=23.9 cpu=2.78|baseline gbit=32.8 cpu=3.14|bare gbit=155
single 73612|new gbit=17.7 cpu=4.83|multiport gbit=6.83 cpu=2.94|baseline gbit=8.65 cpu=2.53|bare gbit=35.8
flows1000 73612|new gbit=17.8 cpu=2.25|multiport gbit=15.3 cpu=1.46
rpc-idle 73612|new p50us=785 p99us=1802|multiport p50us=912 p99us=2319
gateway-flows 73612|new core=97 udp=12500 tcp=3981|multiport core=93.7 udp=12500 tcp=5360
trunk 73612|bare gbit=0.239 overdue=24.9
loss40 73612|new gbit=0.734 cap=100 cpu=0.408
trunk 73612|multiport gbit=0.228 cpu=0.132 overdue=24.7
trunk 73612|new gbit=0.307 cpu=0.142 overdue=63.4
loss40 73612|multiport gbit=0.084 cap=11.5 cpu=0.0911
loss40 73612|bare gbit=0.101 cap=13.7 overdue=19.4
```

## The trial before it

efbbcc4 on the Zen 3, on one seed. Four cores were too few for a relay, so the plan now gives it eight. `main`, `main-policer` and `main-wan` were also lengthened.

```
main 610901|old gbit=18.2 cap=99 cpu=2.93|nebula gbit=1.08 cap=5.87 cpu=0.365|bare gbit=12 cap=65.2|new gbit=17.5 cap=95.3 cpu=2.34
main-loss 610901|bare gbit=7.01 cap=38.2|new gbit=18 cap=98.1 cpu=2.7 overdue=2.95|old gbit=4 cap=21.8 cpu=2.05
main-policer 610901|old gbit=13.8 cap=75.5 cpu=3.78|new gbit=14.8 cap=80.5 cpu=3.12
main-wan 610901|old gbit=7.46 cap=40.7 cpu=2.01|new gbit=14 cap=76.5 cpu=2.53
fabric100 610901|bare gbit=81.5 cap=88.9|new gbit=46.5 cap=50.8 cpu=2.63|old gbit=40.6 cap=44.3 cpu=2.61
two-core 610901|old gbit=12.4 cap=67.8 cpu=3.36|new gbit=11.6 cap=63.2 cpu=3.05
unshaped8 610901|old gbit=40.7 cpu=2.75|new gbit=40.8 cpu=3.01
unshaped32 610901|old gbit=40.9 cpu=2.56|new gbit=46 cpu=2.69
single 610901|old gbit=8.07 cpu=2.76|new gbit=9.86 cpu=3.09
flows1000 610901|old gbit=26.2 cpu=1.5|new gbit=34 cpu=1.89
relay 610901|old gbit=5.36 cpu=4.13|new gbit=25.9 cpu=4.21
stock-peer 610901|old gbit=1.25|new gbit=1.32
conns/1/main 610901|striped gbit=7.77 cap=42.4 cpu=2.79 link=41.8
rpc-idle 610901|nebula p50us=680 p99us=1033|new p50us=643 p99us=1111|old p50us=658 p99us=1257
gateway-flows 610901|old core=97.4 udp=12498 tcp=2787|new core=99.5 udp=12500 tcp=3700
busy/300/open 610901|old gbit=5.46 cpu=2.73 stall=907|new gbit=8.34 cpu=4.19 stall=814
relay-dead 610901|new stall=1130 udpstall=248 overdue=22.3
trunk40x2 610901|new overdue=13.8 ideal=101|old overdue=3.6 ideal=76.6
throttled 610901|old cap=71.3 under95=4.9|new cap=97 under95=1.5
loss40 610901|bare cap=13|new cap=92|old cap=12.7
nat-download 610901|old cap=37.9 nonat=42.6|new cap=86.5 overdue=7.2 nonat=99.4
files80 610901|bare cap=36.4|new cap=68.7 overdue=3.03|old cap=41.9
relay-pings 610901|old control=13.5 overdue=4.45|new control=1.33 overdue=12.5
recovery 610901|old to95=27888 cap=40 overdue=2.73|new to95=4013 cap=89.8 overdue=7.24
loss10 610901|old cap=39.8|new cap=102 overdue=2.94
stock-loss 610901|old gbit=0.65 overdue=6.66|new gbit=0.851 overdue=4.71
calls 610901|old p50us=3162 p99us=6409 cap=75|new p50us=3727 p99us=8593 cap=76.9 overdue=2
shallow 610901|old cap=49.5|new cap=89.9 overdue=3.72
relay2 610901|old cap=12.2|new cap=78.9 overdue=29.8
lossy 610901|nebula cap=35.1|new cap=97.5|old cap=30.1
nat-gateway 610901|old cap=80.7 overdue=6.01|new cap=97.8 overdue=14.6
relay60 610901|old cap=12.2|new cap=73.8 overdue=27
nat-sessions-light 610901|old sessions=5 port=4 overdue=12.8|new sessions=5 port=4 overdue=21.1
nat-sessions 610901|old cap=50 sessions=47 port=31|new cap=51.1 sessions=31 port=15 overdue=3.22
spread-warm 610901|old cap=48.4 overdue=2.42|new cap=97.8 overdue=5.1
share/100ms/1v1 610901|new others=160 ours=40.7
share/100ms/4v4 610901|new others=68 ours=134
share/100ms/8v1 610901|new others=91.2 ours=102 overdue=3.39
share/100ms/late 610901|new others=120 ours=81.5 overdue=4.52
share/20ms/1v1 610901|new others=94.9 ours=107
share/20ms/8v1 610901|new others=87.6 ours=102 overdue=5.08
share/20ms/4v4 610901|new others=88.8 ours=112 overdue=2.64
share/20ms/late 610901|new others=97.4 ours=104 overdue=6.4
share/2ms/1v1 610901|new others=88.3 ours=101
share/2ms/4v4 610901|new others=94.7 ours=101
share/2ms/8v1 610901|new others=103 ours=96.9 overdue=3.94
share/2ms/late 610901|new others=86.4 ours=100 overdue=3.77
share/policer/1v1 610901|new others=110 ours=85.6
share/policer/4v4 610901|new others=95.7 ours=105
share/policer/8v1 610901|new others=97.1 ours=101
share/policer/late 610901|new others=103 ours=98.5
conns/1/1ms 610901|striped cap=103 link=98.6
conns/1/40ms 610901|striped cap=70.7 link=95.8
conns/1/10ms 610901|new cap=12.8 link=12.3|striped cap=101 link=97.2
conns/1/80ms 610901|striped cap=38.2 link=98.1
conns/1/jitter 610901|striped cap=103 link=98.6
conns/1/unequal 610901|striped cap=103 link=98.6
conns/1/cross 610901|striped cap=101 link=97.3
conns/1/loss 610901|striped cap=102 link=98.5
conns/1/policers 610901|striped cap=98 link=102
conns/1/spread 610901|striped cap=74.3 link=101
conns/1/flow-cap 610901|striped cap=97.8 link=93.8
conns/1/1ms+bbr 610901|striped cap=97.4 link=93.4
conns/1/80ms+bbr 610901|striped cap=36.7 link=96.9
conns/2/10ms 610901|striped cap=103 link=98.4
conns/3/10ms 610901|striped cap=103 link=98.3
lone-dead 610901|striped cap=101 stall=48.6
nats-init 610901|new cap=75.4 overdue=26.2
nats-mixed 610901|new cap=69.6 overdue=24.9
dead 610901|old stall=282 udpstall=187 overdue=4.57|new stall=253 udpstall=17.7 overdue=4.04
nat-start 610901|nebula p50ms=2207 overdue=3.85|new p50ms=143 overdue=5.44|old p50ms=121 overdue=3.6
```

b3e165d on the Zen 5. Time ran out before the third seed's slow cases, so three fast ones were shortened by a second.

```
main 64810|new gbit=16.9 cap=92.1 cpu=3.35|multiport gbit=13.4 cap=73.2 cpu=1.9|baseline gbit=16.4 cap=89.3 cpu=1.96|nebula gbit=1.36 cap=7.41 cpu=0.458|bare gbit=9.56 cap=52.1
main-loss 64810|multiport gbit=5.07 cap=27.6 cpu=1.27|bare gbit=9.59 cap=52.3|new gbit=18.5 cap=101 cpu=4.04
unshaped8 64810|baseline gbit=50.6 cpu=3.58|bare gbit=201|new gbit=71.6 cpu=6.04|multiport gbit=33.7 cpu=3.17
single 64810|baseline gbit=10.8 cpu=3.03|bare gbit=27.4|new gbit=19.7 cpu=5.89|multiport gbit=8.04 cpu=3.46
flows1000 64810|new gbit=48.1 cpu=3.48|multiport gbit=28.1 cpu=1.94
rpc-idle 64810|new p50us=578 p99us=1204|multiport p50us=531 p99us=1152
gateway-flows 64810|new core=95 udp=12500 tcp=4382|multiport core=88.6 udp=12500 tcp=5804
trunk 64810|bare gbit=0.239
trunk 64810|multiport gbit=0.275 cpu=0.12
trunk 64810|new gbit=0.368 cpu=0.136 overdue=7.53
loss40 64810|new gbit=0.742 cap=101 cpu=0.432
loss40 64810|bare gbit=0.0859 cap=11.7
loss40 64810|multiport gbit=0.092 cap=12.5 cpu=0.0959
main 64811|multiport gbit=9.06 cap=49.4 cpu=1.66|baseline gbit=18.6 cap=101 cpu=1.92|nebula gbit=1.5 cap=8.19 cpu=0.484|bare gbit=11.9 cap=65.1|new gbit=18.3 cap=100 cpu=3.95
main-loss 64811|bare gbit=8.43 cap=46|new gbit=16.3 cap=88.6 cpu=3.29 overdue=3.86|multiport gbit=4.39 cap=23.9 cpu=1.22
unshaped8 64811|bare gbit=158|new gbit=47.9 cpu=5.01|multiport gbit=29.5 cpu=3|baseline gbit=37.9 cpu=3.14
single 64811|bare gbit=33|new gbit=23.3 cpu=6.16|multiport gbit=7.42 cpu=3.24|baseline gbit=10 cpu=2.89
flows1000 64811|multiport gbit=21.9 cpu=1.64|new gbit=40.4 cpu=3.08
rpc-idle 64811|multiport p50us=579 p99us=2389|new p50us=463 p99us=1012
gateway-flows 64811|multiport core=92.2 udp=12500 tcp=6278|new core=97.6 udp=12500 tcp=4519
trunk 64811|bare gbit=0.287
trunk 64811|multiport gbit=0.275 cpu=0.12 overdue=2.06
trunk 64811|new gbit=0.368 cpu=0.134 overdue=10.2
loss40 64811|new gbit=0.744 cap=101 cpu=0.437
loss40 64811|bare gbit=0.0988 cap=13.5
loss40 64811|multiport gbit=0.0911 cap=12.4 cpu=0.0993
main 64812|baseline gbit=18.3 cap=100 cpu=1.99|nebula gbit=1.42 cap=7.74 cpu=0.45|bare gbit=9.56 cap=52.1|new gbit=18.4 cap=101 cpu=3.71|multiport gbit=9.13 cap=49.8 cpu=1.72
main-loss 64812|new gbit=17.9 cap=97.8 cpu=3.57|multiport gbit=4.32 cap=23.6 cpu=1.23|bare gbit=7.1 cap=38.7
unshaped8 64812|new gbit=62 cpu=5.26|multiport gbit=31.1 cpu=2.99|baseline gbit=47.7 cpu=3.3|bare gbit=183
single 64812|new gbit=11.6 cpu=4.04|multiport gbit=7.64 cpu=3.21|baseline gbit=10.3 cpu=2.79|bare gbit=31
flows1000 64812|new gbit=52.2 cpu=3.53|multiport gbit=28.8 cpu=1.92
rpc-idle 64812|new p50us=551 p99us=1309|multiport p50us=579 p99us=1184
gateway-flows 64812|new core=97.2 udp=12500 tcp=4770|multiport core=94.3 udp=12500 tcp=5659
```

## Ten minutes

Three cases ran once with `--seconds 600`, side by side on 10 vCPUs each, from a plain build of 3f0685a1. No transfer was starved.

| Case | Seed | % of capacity | Moves |
|---|---|---|---|
| `loss40` | 427128266 | 101 | 38, all of one lane |
| `shallow` | 459779035 | 99 | 3 |
| `wan80` | 973986994 | 102 | 6 |
