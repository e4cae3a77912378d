# The round's result, timed

[The manual's figures](../docs/performance.md) [mixed many builds](earlier-figures.md). [One plan](../experiments/figures) now measures them all. Each line below is a case and its seed, and then each subject in the order in which it ran.

## A trial

efbbcc4 (`new`) and da8302b (`old`), on a Zen 3 that ran nothing else. Four cores were too few for a relay: over a fifth of the lab's packets were overdue.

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

b3e165d beside the rival and [the baseline](baseline.md), on a Zen 5:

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
