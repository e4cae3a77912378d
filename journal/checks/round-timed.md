# The round's result, timed

A model timed 7586610, which has the round's last change to the daemon, with [one plan](../../experiments/figures). [The page](../../docs/performance.md) has only that. [The sitting before](first-windows-timed.md) was of 9ae20f1, and lacked da8302b in three `1v1` cases.

It ran in turn with da8302b on a 32-vCPU Zen 3 VM that ran nothing else. Both were built with the flags and cipher library of `scripts/release`. Cells are the median and range of seeds 1391 to 1393. No trial failed a check, and none was run again.

- Fast cases ran alone, many for only 2 to 6 s.
- Slow cases ran side by side, on 1 to 8 cores each. The lab was over 1 ms late with up to 13% of their packets, and up to 21% in `nat-sessions-light`.
- The VM's host was busy during the third seed's slow cases: its vCPUs waited for 263 s in all, against 28 and 26. That seed has the worst runs of `shallow`, `spread-warm`, `relay2` and `conns/1/10ms`.
- A target marked × is a ratio of medians. Where ranges overlap, as in `fabric100` and `flows1000`, the gain is not shown.

## Lane windows

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `loss10` | % of capacity | 90 | 102 (100–102) | 38 (35–41) | Met |
| `loss40` | % of capacity | 90 | 101 (100–102) | 11 (10–12) | Met |
| `main-loss` | % of capacity | 85 | 98 (98–99) | 21 (19–23) | Met |
| `shallow` | % of capacity | 90 | 89 (81–91) | 49 (25–50) | **Missed** |
| `main-wan` | % of capacity | 90 | 97 (91–100) | 48 (40–48) | Met |
| `main-policer` | % of capacity | 90 | 96 (94–97) | 73 (67–74) | Met |
| `spread-warm` | % of capacity | 90 | 86 (84–96) | 39 (36–53) | **Missed** |
| `files80` | % of capacity | 85 | 68 (54–74) | 44 (41–45) | **Missed** |
| `trunk40x2` | % of ideal | 95 | 101 (99–102) | 90 (84–90) | Met |
| `recovery` | s | 5 | 2.4 (2.2–2.6) | 27.1 (5.0–27.1) | Met |
| `throttled` | s | 5 | 1.3 (1.3–1.5) | 4.9 (4.7–5.1) | Met |
| `share/100ms/1v1` | Others' % of equal | 80 | 105 (104–108) | 63 (60–91) | Met |
| `share/100ms/4v4` | Others' % of equal | 80 | 88 (60–100) | 78 (48–80) | Met, but not in the worst run |
| `share/100ms/8v1` | Others' % of equal | 80 | 97 (70–112) | | Met, but not in the worst run |
| `share/100ms/late` | Others' % of equal | 80 | 94 (68–104) | | Met, but not in the worst run |
| `share/20ms/1v1` | Others' % of equal | 80 | 98 (67–101) | 50 (48–53) | Met, but not in the worst run |
| `share/20ms/4v4` | Others' % of equal | 80 | 98 (97–107) | | Met |
| `share/20ms/8v1` | Others' % of equal | 80 | 103 (100–111) | | Met |
| `share/20ms/late` | Others' % of equal | 80 | 94 (78–102) | | Met, but not in the worst run |
| `share/2ms/1v1` | Others' % of equal | 80 | 90 (81–94) | 72 (44–79) | Met |
| `share/2ms/4v4` | Others' % of equal | 80 | 88 (87–90) | | Met |
| `share/2ms/8v1` | Others' % of equal | 80 | 99 (95–108) | | Met |
| `share/2ms/late` | Others' % of equal | 80 | 95 (92–100) | | Met |
| `share/policer/1v1` | Others' % of equal | 80 | 106 (85–110) | 102 (101–104) | Met |
| `share/policer/4v4` | Others' % of equal | 80 | 96 (80–99) | | Met |
| `share/policer/8v1` | Others' % of equal | 80 | 101 (95–111) | | Met |
| `share/policer/late` | Others' % of equal | 80 | 101 (96–102) | | Met |
| `main` | Gbit/s | × 0.95 | 18.5 (18.4–18.6) | 18.6 (18.5–18.6) | Met: × 0.99 |
| `main` | Gbit/CPU-s | × 0.95 | 3.10 (2.98–3.38) | 3.15 (3.06–3.24) | Met: × 0.98 |
| `unshaped8` | Gbit/s | × 0.95 | 40.5 (37.8–41.3) | 43.0 (38.6–44.1) | **Missed**: × 0.94 |
| `unshaped8` | Gbit/CPU-s | × 0.95 | 3.10 (3.00–3.28) | 2.93 (2.91–3.02) | Met: × 1.06 |
| `busy/300/open` | Gbit/s | × 0.95 | 8.4 (7.8–8.4) | 4.9 (4.8–5.7) | Met: × 1.73 |
| `busy/300/open` | Gbit/CPU-s | × 0.95 | 4.22 (3.90–4.24) | 2.44 (2.40–2.87) | Met: × 1.73 |
| `calls` | Median ms | × 1 | 3.6 (3.2–4.0) | 3.2 (3.1–3.7) | **Missed**: × 1.13 |
| `calls` | p99 ms | × 1 | 8.2 (7.3–9.0) | 6.8 (6.6–8.3) | **Missed**: × 1.21 |
| `rpc-full` | Median ms | × 1 | 3.3 (2.2–4.7) | 2.3 (1.8–3.9) | **Missed**: × 1.42 |
| `rpc-full` | p99 ms | × 1 | 7.5 (5.3–9.2) | 6.7 (5.6–8.0) | **Missed**: × 1.13 |

In `share/100ms/1v1` our own transfer has 97 (94–98)% of an equal share, where 9ae20f1's had 64.
Not measured here: [the 5th percentiles](../worst-networks.md) of `farm` and `random`, and the pace toward a Nebula with offloads.

## One connection

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `conns/1/1ms` | % of one link | 90 | 98 (98–99) | | Met |
| `conns/1/10ms` | % of one link | 90 | 98 (86–98) | | Met, but not in the worst run |
| `conns/1/40ms` | % of one link | 90 | 95 (95–96) | | Met |
| `conns/1/80ms` | % of one link | 90 | 100 (97–100) | | Met |
| `conns/1/1ms+bbr` | % of one link | 90 | 94 (91–94) | | Met |
| `conns/1/80ms+bbr` | % of one link | 90 | 100 (94–100) | | Met |
| `conns/1/jitter` | % of one link | 90 | 98 (97–98) | | Met |
| `conns/1/unequal` | % of one link | 90 | 98 | | Met |
| `conns/1/cross` | % of one link | 90 | 96 | | Met |
| `conns/1/loss` | % of one link | 90 | 99 (98–99) | | Met |
| `conns/1/policers` | % of one link | 80 | 104 (92–105) | | Met |
| `conns/1/flow-cap` | % of one link | 80 | 90 (86–95) | | Met |
| `conns/1/spread` | % of one link | 75 | 97 (87–114) | | Met |
| `conns/2/10ms` | % of one link | 90 | 98 (98–99) | | Met |
| `conns/3/10ms` | % of one link | 90 | 98 | | Met |
| `conns/1/main` | Gbit/s: 17, or 85% of `single` | 8.8 | 10.9 (9.7–12.4) | | Met |
| `lone-dead` | ms | 300 | 46 (45–52) | | Met |

Not measured: real programs, and BBR on the other networks, which [an earlier sitting](../striping-targets.md) has.

## NATs and relays

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `relay2` | % of capacity | 90 | 93 (86–94) | 12 | Met, but not in the worst run |
| `relay60` | % of capacity | 90 | 94 (91–96) | 12 (11–12) | Met |
| `nats-init` | % of capacity | 90 | 92 (92–94) | | Met |
| `nat-gateway` | % of capacity | 90 | 101 | 70 (68–83) | Met |
| `nat-download` | % of no NAT | 95 | 100 (99–102) | 40 (38–49) | Met |
| `nat-sessions` | Sessions | 32 | 32 (31–32) | 47 (46–49) | Met |
| `nat-sessions` | To one port | 16 | 16 (15–16) | 30 (29–30) | Met |
| `nat-sessions-light` | Sessions | 2 | 5 | 5 | **Missed** |
| `nat-start` | ms | 400 | 369 (178–408) | 384 (207–429) | Met, but not in the worst run |
| `relay-pings` | Control datagrams | 1 | 0.8 | 13.8 (13.8–18.2) | Met |
| `relay-dead` | ms | 3,000 | 728 (607–842) | | Met |

Capacity does not allow for a relay's frame. `relay-dead` stands in for the recorded chaos run that the target names.

## The processor

| Case | Figure | Target | Now | da8302b | By the median |
|---|---|---|---|---|---|
| `fabric100` | Gbit/s | × 1.3 | 47.0 (46.4–49.4) | 45.3 (43.5–45.5) | **Missed**: × 1.04 |
| `unshaped8` | Gbit/CPU-s | × 1.3 | 3.10 (3.00–3.28) | 2.93 (2.91–3.02) | **Missed**: × 1.06 |
| `unshaped32` | Gbit/CPU-s | × 1.3 | 2.62 (2.61–2.67) | 2.63 (2.60–2.73) | **Missed**: × 1.00 |
| `relay` | Gbit/CPU-s | × 1.5 | 5.14 (4.80–5.34) | 4.43 (4.28–4.50) | **Missed**: × 1.16 |
| `flows1000` | Gbit/s | × 1.5 | 35.3 (32.4–39.1) | 34.2 (29.6–35.3) | **Missed**: × 1.03 |
| `gateway-flows` | Connections/s | 10,000 | 5,300 (4,997–5,960) | 2,880 (2,044–2,942) | **Missed** |
| `rpc-idle` | Median ms, against Nebula 1.11.1 | × 1 | 0.60 (0.51–0.61) | 0.59 (0.53–0.63) | **Missed**: × 1.01 |

In the last row, the column for da8302b holds Nebula's figure. No Xeon was at hand.

## What is worse

9ae20f1 ran on other seeds and another VM, so three runs of each do not prove a regression. None of these was traced.

| Case | Now | 9ae20f1 | |
|---|---|---|---|
| `spread-warm` | 86 (84–96) | 99 (97–99) | Now a miss. One of its two low runs was on a quiet host |
| `shallow` | 89 (81–91) | 90 (88–92) | Now a miss. The ranges overlap |
| `share/100ms/4v4` | 88 (60–100) | 104 (86–105) | Perhaps the price of [keeping a share of a deep queue](../share-of-a-deep-queue.md) |
| `share/100ms/8v1` | 97 (70–112) | 107 (98–107) | The same |
| `share/100ms/late` | 94 (68–104) | 108 (101–122) | The same |
| `share/20ms/late` | 94 (78–102) | 101 (97–102) | |
| `share/2ms/4v4` | 88 (87–90) | 95 (93–98) | |
| `conns/1/flow-cap` | 90 (86–95) | 94 (92–97) | |

`spread-warm` was then run on seeds 1391 and 1392 with eleven builds from 74acca17 to this one, on two cores each. Runs gave either 83 to 86, or 93 to 97, with no trend.
74acca17 had 84 and 95, and this commit 83 and 95. So it is a miss that both have, and no regression. The gap is one path's worth, and is not traced.

Against da8302b, in turn: `calls` was slower on every seed, and so was `udp64`, at 0.94 times by the median. `rpc-full` and the rate of `unshaped8` were worse on two seeds of three.
`fabric100` carried 0.97 times as much for each CPU-second, and `two-core` 0.98.

## The rival and the baseline

The quiet VM takes only two commits of this repository, so these ran on a 32-vCPU Zen 5, on seeds 104210 to 104212. [The baseline](../baseline.md) and the rival are plain builds.

| Gbit/s; Gbit/CPU-s | 7586610 | 5efdba6 | The rival |
|---|---|---|---|
| `main` | 18.5 (17.6–18.7); 4.06 | 17.6 (17.5–18.6); 2.03 | 9.1 (6.8–9.1); 1.68 |
| `unshaped8` | 42.8 (35.0–59.5); 4.95 | 41.0 (37.1–41.7); 3.22 | 30.9 (23.7–33.3); 2.86 |
| `single` | 19.0 (17.4–21.6); 5.06 | 8.9 (8.2–9.8); 2.65 | 7.2 (6.9–7.9); 3.10 |

That machine was noisy. End-to-end tests ran beside all but the last half minute or so, on 1 to 4 cores at a higher priority, and in one sample its host stole 27% of the time.
The worst run of `main-loss` had 69% of capacity, with 15% of its packets overdue. In `trunk`, 10 to 22% of ours were overdue.

## Every run

`new` is 7586610, `old` is da8302b, and `multiport` is the rival. [The driver](../../experiments/figures/measure.py) names the figures. On the Zen 3, by seed:

```
main|new gbit=18.4,18.6,18.5 cpu=2.98,3.38,3.1|old gbit=18.5,18.6,18.6 cpu=3.06,3.15,3.24
main-loss|new cap=98.1,98.9,98.4|old cap=19.3,23.2,20.7
main-policer|new cap=97,95.8,94.3|old cap=67.4,74.3,73.2
main-wan|new cap=99.5,90.7,96.9|old cap=40.1,48.1,47.8
fabric100|new gbit=47,46.4,49.4 cpu=2.68,2.59,2.71|old gbit=43.5,45.5,45.3 cpu=2.7,2.75,2.87|bare gbit=70.7,71.4,71.4
two-core|new gbit=12.8,13.6,13.5 cpu=3.52,3.59,3.56|old gbit=15.3,13.6,13.7 cpu=4.16,3.61,3.62
unshaped8|new gbit=40.5,41.3,37.8 cpu=3.1,3,3.28|old gbit=43,38.6,44.1 cpu=2.91,3.02,2.93
unshaped32|new gbit=48.1,47.9,48.7 cpu=2.67,2.62,2.61|old gbit=42.4,44,44.5 cpu=2.63,2.6,2.73
single|new gbit=10.3,10.2,11.6 cpu=3.25,3.19,3.62|old gbit=9.31,8.58,10.6 cpu=3.19,3,3.32
flows1000|new gbit=32.4,35.3,39.1 cpu=1.85,1.83,1.95|old gbit=34.2,29.6,35.3 cpu=1.7,1.53,1.83
relay|new gbit=26.5,24.7,28.6 cpu=5.34,4.8,5.14|old gbit=5.4,5.45,5.91 cpu=4.43,4.28,4.5
stock-peer|new gbit=1.39,1.25,1.44|old gbit=1.4,1.22,1.29
stock-loss|new gbit=1.08,1,0.821|old gbit=0.661,0.667,0.632
rpc-idle|new p50us=611,596,507 p99us=947,1031,927|old p50us=640,637,530 p99us=1177,1037,936|nebula p50us=633,590,532 p99us=1223,928,853
rpc-full|new p50us=4679,3299,2162 p99us=9163,7548,5298 cap=102,102,89.3|old p50us=1828,3891,2330 p99us=5616,7986,6656 cap=101,102,102
udp64|new mpps=2.95,2.71,2.88|old mpps=3.08,3.04,3.08
gateway-flows|new udp=12500,12500,12500 tcp=5300,4997,5960|old udp=12500,12500,12500 tcp=2942,2880,2044
busy/300/open|new gbit=8.45,8.41,7.79 cpu=4.24,4.22,3.9 stall=786,895,1614|old gbit=5.74,4.87,4.8 cpu=2.87,2.44,2.4 stall=900,974,1607
loss10|new cap=102,102,100|old cap=37.7,40.9,35.2
loss40|new cap=101,102,100|old cap=11.2,12.2,10.1
lossy|new cap=97.7,97.1,97.1|old cap=30.7,32.2,31.4|nebula cap=37.3,35,33.1
shallow|new cap=90.9,89.4,81.4 overdue=3.61,3.83,5.86|old cap=49.2,49.8,24.9
spread-warm|new cap=96.4,85.5,84.5 overdue=3.5,4.01,6.92|old cap=53,38.6,36
files80|new cap=54.5,73.6,67.7|old cap=41.4,45.1,44.1|bare cap=34,44,40.4
trunk40x2|new ideal=102,101,99.2|old ideal=84.2,90.4,89.8
throttled|new cap=97.9,98.1,97.7 under95=1.3,1.3,1.5|old cap=65.3,66,71 under95=4.9,5.1,4.7
recovery|new to95=2209,2610,2406|old to95=27108,5016,27107
calls|new p50us=3243,3647,4018 p99us=7268,8227,8987|old p50us=3084,3222,3718 p99us=6621,6806,8312
dead|new stall=116,171,242|old stall=282,281,272
share/100ms/1v1|new others=108,105,104 ours=94.5,97.1,98|old others=60.2,63.4,90.9 ours=140,136,109
share/100ms/4v4|new others=87.9,60.5,100 ours=113,142,100|old others=80.4,78.1,47.6 ours=119,121,152
share/100ms/8v1|new others=69.8,96.6,112 ours=105,101,99.3
share/100ms/late|new others=93.5,67.8,104 ours=109,134,97.5
share/20ms/1v1|new others=98.4,67,101 ours=104,136,101|old others=49.9,48.1,52.7 ours=150,152,147
share/20ms/4v4|new others=97.3,97.6,107 ours=103,103,93.9
share/20ms/8v1|new others=99.7,103,111 ours=101,100,99.4
share/20ms/late|new others=78.5,102,93.5 ours=123,98.5,108
share/2ms/1v1|new others=94.1,81.4,89.7 ours=92,85.5,92|old others=72,79.4,44.1 ours=78.6,87.6,35.2
share/2ms/4v4|new others=90.2,88,87.3 ours=103,106,96.6
share/2ms/8v1|new others=98.8,94.9,108 ours=93.6,96.8,93.2
share/2ms/late|new others=100,92.3,95.4 ours=91.4,93.2,93.9
share/policer/1v1|new others=110,85.2,106 ours=85.6,110,90.2|old others=104,102,101 ours=87.3,88.1,85.2
share/policer/4v4|new others=96.4,98.7,80.2 ours=104,102,121
share/policer/8v1|new others=101,111,94.9 ours=100,99.2,102
share/policer/late|new others=95.6,102,101 ours=106,99.3,99.8
conns/1/main|striped gbit=10.9,9.72,12.4
conns/1/1ms|striped link=98.2,98.4,98.6
conns/1/10ms|striped link=98.5,98.4,86.4|new link=12.3,12.3,12.1
conns/1/40ms|striped link=96.1,95.1,95.4
conns/1/80ms|striped link=99.7,96.8,99.8
conns/1/1ms+bbr|striped link=90.7,94.4,93.7
conns/1/80ms+bbr|striped link=99.7,99.5,94.4
conns/1/jitter|striped link=98.3,97,98.2
conns/1/unequal|striped link=98.4,97.7,98.5
conns/1/cross|striped link=96.4,96,96.5
conns/1/loss|striped link=98.6,98.6,98.5
conns/1/policers|striped link=91.9,105,104
conns/1/flow-cap|striped link=90.4,86.1,94.8
conns/1/spread|striped link=114,96.7,86.6
conns/2/10ms|striped link=98.5,99.3,98.5
conns/3/10ms|striped link=98.3,98.2,98.2
lone-dead|striped stall=52.3,44.6,46.4
relay2|new cap=93,93.5,86.3|old cap=12.2,12.2,11.6
relay60|new cap=95.5,93.6,91.3|old cap=11.7,12.2,10.9
nats-init|new cap=92,93.8,91.9
nats-mixed|new cap=94.3,93.5,92
nat-gateway|new cap=101,101,101|old cap=69.9,82.6,68
nat-download|new nonat=100,98.7,102|old nonat=49,40.1,38.3
nat-sessions|new sessions=32,32,31 port=16,16,15|old sessions=47,49,46 port=29,30,30
nat-sessions-light|new sessions=5,5,5 port=4,4,4|old sessions=5,5,5 port=4,4,4
nat-start|new p50ms=178,408,369|old p50ms=384,207,429|nebula p50ms=2275,2272,2171
relay-pings|new control=0.833,0.833,0.833|old control=18.2,13.8,13.8
relay-dead|new stall=607,842,728 udpstall=50.7,423,288
```

On the Zen 5, with subjects in the order in which they ran. Those of `trunk` and `loss40` ran side by side:

```
main 104210|new gbit=18.7 cap=102 cpu=4.44|multiport gbit=6.79 cap=37.1 cpu=1.72|baseline gbit=17.6 cap=96.2 cpu=2.14|nebula gbit=1.44 cap=7.88 cpu=0.447|bare gbit=19.1 cap=104
main-loss 104210|bare gbit=8.69 cap=47.4|new gbit=18.1 cap=98.9 cpu=3.69 overdue=3.21|multiport gbit=4.64 cap=25.3 cpu=1.37
unshaped8 104210|baseline gbit=37.1 cpu=3.13|bare gbit=158|new gbit=35 cpu=4.95|multiport gbit=23.7 cpu=2.86
single 104210|baseline gbit=8.21 cpu=2.58|bare gbit=28.7|new gbit=17.4 cpu=4.77|multiport gbit=6.92 cpu=3.1
flows1000 104210|new gbit=28 cpu=2.46|multiport gbit=21.8 cpu=1.63
rpc-idle 104210|new p50us=810 p99us=2461|multiport p50us=749 p99us=2505
gateway-flows 104210|new core=94.7 udp=12500 tcp=5534|multiport core=94.7 udp=12500 tcp=5873
trunk 104210|bare gbit=0.144
trunk 104210|multiport gbit=0.275 cpu=0.123 overdue=8.43
loss40 104210|new gbit=0.715 cap=97.4 cpu=0.547 overdue=8.93
trunk 104210|new gbit=0.344 cpu=0.137 overdue=22.2
loss40 104210|bare gbit=0.0924 cap=12.6
loss40 104210|multiport gbit=0.107 cap=14.7 cpu=0.109
main 104211|multiport gbit=9.1 cap=49.6 cpu=1.65|baseline gbit=17.5 cap=95.4 cpu=2.03|nebula gbit=1.21 cap=6.61 cpu=0.439|bare gbit=14.2 cap=77.7|new gbit=17.6 cap=95.8 cpu=3.69
main-loss 104211|new gbit=12.7 cap=69.3 cpu=3.07 overdue=14.6|multiport gbit=3.5 cap=19.1 cpu=1.24|bare gbit=7.48 cap=40.8
unshaped8 104211|bare gbit=139|new gbit=42.8 cpu=4.79|multiport gbit=30.9 cpu=2.86|baseline gbit=41 cpu=3.22
single 104211|bare gbit=29.4|new gbit=21.6 cpu=5.7|multiport gbit=7.89 cpu=3.5|baseline gbit=9.79 cpu=2.65
flows1000 104211|multiport gbit=21.5 cpu=1.61|new gbit=48.5 cpu=3.21
rpc-idle 104211|multiport p50us=604 p99us=1788|new p50us=674 p99us=1331
gateway-flows 104211|multiport core=90.6 udp=12500 tcp=5871|new core=92.2 udp=12500 tcp=5542
trunk 104211|bare gbit=0.143
trunk 104211|multiport gbit=0.183 cpu=0.0838
loss40 104211|bare gbit=0.104 cap=14.2
trunk 104211|new gbit=0.365 cpu=0.128 overdue=15.7
loss40 104211|new gbit=0.736 cap=100 cpu=0.437 overdue=2.38
loss40 104211|multiport gbit=0.097 cap=13.2 cpu=0.0962
main 104212|baseline gbit=18.6 cap=102 cpu=1.94|nebula gbit=1.52 cap=8.29 cpu=0.468|bare gbit=11.9 cap=65.1|new gbit=18.5 cap=101 cpu=4.06|multiport gbit=9.13 cap=49.8 cpu=1.68
main-loss 104212|multiport gbit=5.14 cap=28 cpu=1.26|bare gbit=8.27 cap=45.1|new gbit=18 cap=97.9 cpu=3.93
unshaped8 104212|new gbit=59.5 cpu=5.46|multiport gbit=33.3 cpu=2.96|baseline gbit=41.7 cpu=3.29|bare gbit=163
single 104212|new gbit=19 cpu=5.06|multiport gbit=7.16 cpu=3.03|baseline gbit=8.86 cpu=2.68|bare gbit=25.8
flows1000 104212|new gbit=37.1 cpu=3.07|multiport gbit=21.4 cpu=1.64
rpc-idle 104212|new p50us=911 p99us=3300|multiport p50us=779 p99us=3513
gateway-flows 104212|new core=93.3 udp=12500 tcp=5933|multiport core=94.1 udp=12500 tcp=5833
trunk 104212|bare gbit=0.287
trunk 104212|multiport gbit=0.321 cpu=0.135 overdue=2.74
trunk 104212|new gbit=0.358 cpu=0.128 overdue=10.3
loss40 104212|new gbit=0.739 cap=101 cpu=0.416
loss40 104212|bare gbit=0.0946 cap=12.9
loss40 104212|multiport gbit=0.101 cap=13.8 cpu=0.103
```

## The trial before it

d478bd7 on eight busy cores, for a second or less, only to check the scripts. A first try of the second line did not start, for want of its binary.

```
rpc-idle 1|multiport p50us=729 p99us=4515|baseline p50us=757 p99us=3366|nebula p50us=680 p99us=3371|new p50us=868 p99us=3604
conns/1/10ms 1|striped gbit=0.492 cap=67 cpu=0.339 link=64.9
```
