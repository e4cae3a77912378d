# One connection on every path

rsync, scp, curl, smbclient and NFS each use one connection, and got 12% of eight paths. With `lanes.stripe` they get 92 to 100% of what one link of the total rate gives them.
It is off by default, because the design keeps each flow to one lane. [BBR on paths far apart](bbr-floor.md) has its own entry.

A [stream](repair.md) is ordered by its offsets, so the receiver and the wire did not change. At the sender a stream has a set of legs in place of one.
Figures are from `simbench` (cases `1/…`), as the median and worst % of one link over 4 to 10 seeds, unless they say "lab". The controller changed during the work, so compare within a row only.

## Which leg takes which bytes

Each leg pulls what its window allows. One with more delay skips the bytes that the quicker ones can deliver first, and takes only what lies beyond them.
That one rule puts arrivals in order, keeps short transfers off long paths, and uses a long path only when it adds goodput.

| Change | Before | After |
|---|---|---|
| Take a lane's delay from its empty path, not with the queue that probes last saw. Stop the scheduler moving lanes that had no bytes to send. Back off a trial that probes refute (together) | `1ms` worst 83; `spread` 100 moves | 99; 30 |
| Offer each batch to the next leg first, not always to the flow's own | 80% after 920 ms at 1 ms, 1,260 at 10 | 250, 490 |
| Add half as many lanes again while each has its own queue | 24 paths: 34 | 93, and 99 with the next row |
| Move a striped lane only to a path that no lane has, and undo only the last trial | `loss` 93 (86) | 101 (88) |
| Cut a burst up among the legs once whole ones queue. A leg that was never full had a window of ten times its path's | Files of 100 kB on 16 drawn networks, worst rate against pinned: 0.76 | 0.96 |
| Let a striped stream's queue be 10 ms longer | `1ms` 96 (92) | 102 (100) |
| Never pass one leg's overflows on to a striped connection | `policers` 78 (40) | 97 (94) |

| Tried, and dropped | Mean of 24 drawn networks |
|---|---|
| Starting added legs at 10 datagrams, not 64 | 85.0 became 83.3, and files of 8 MB were 6% slower |
| Adding a leg's own latest queue to its delay | 83.3 became 82.7 |

When a leg's probe timeout passes while another leg is answered, its flight goes again on the others. It then sends only copies until it is heard.
In the lab a dead path stalled TCP for 37, 40, 49, 50 and 271 ms. The last was probably the path of TCP's own acknowledgements, which are a light flow and wait for their failover.
A pinned stream stalls for 113 to 122 ms by failover alone, so it was given no second leg.

## Lanes that share a bottleneck

| Design | Ours beside one TCP behind one policer, % of an equal share | Eight policers |
|---|---|---|
| Eight independent windows | 203 | 112 |
| Each weighted 1/8, as in EWTCP | 195 | 82 (61) |
| Trials that leave out half of the lanes at a time, judged by smoothed rates | 159 | 99 (71), and a worst of 38 with three transfers |
| **One trial that leaves out all, with exact counts** | 149 | 98 (89) |
| Not striped | 144 | 13 |

Weights failed both ways. Small windows take a policer's losses for the path's own, and a window that grows at 1/64 of the speed takes too long to fill its own policer. A weight of 1/√8 was no better.

So lanes that may share are left out, and their windows are added to the one that stays. Without that gift, a leg behind a policer grows too slowly to show what it could carry. If goodput holds, they shared.
The verdict stands for 5 s, then 20, 80 and 120. In the lab the other host's CUBIC kept 98, 73 and 102% of an equal share behind a policer, a 2 ms and a 20 ms queue. Unstriped it kept 107, 76 and 103 (one seed each).

Wrong guesses:

- **"Probes can say which lanes share."** Windows hold every queue at the same 2 to 3 ms, which is just what one queue looks like. Trusting them left three of eight paths idle for seconds.
- **"Any overflow without a queue suggests a policer."** Each leg's first burst is one. Trials then ran on long paths, where they overflow the sender's queue and cost CUBIC many seconds: 41 and 54% on two drawn networks, against 100 and 117 with the window's own finding.

## One connection at 20 Gbit/s

On 32 quiet EPYC vCPUs, three runs in turn:

| Gbit/s | |
|---|---|
| One transfer, unshaped, at da8302b | 8.9, 9.4, 9.6 |
| The same now, pinned | 9.8, 10.0, 10.5 |
| The same, striped throughout | 8.6, 8.9, 9.2 |
| Striped on 8 × 2.5 Gbit/s | 8.6, 9.0, 9.3 |
| Two connections there | 13.1, 13.4, 12.9 |

That is 88 to 90% of one unshaped transfer, and far from the 17 Gbit/s that the paths allow. The daemons use three cores in all, so one flow's serial steps are probably the limit, and not the cipher.
In a profile on four cores, the receiver's in-order part was about a third of its time, so it was left under the stream's lock.
Since striping cost a tenth where no path is the limit, it now stops after 0.5 s in which none has delayed or lost anything (`stripe/need.go`).
Judged by each lane's latest sample, that gained nothing on four busy cores: 5.7, 6.6, 6.9 against 6.4, 7.4, 7.9 pinned. By the mean it gives 6.2, 9.6, 10.1, 9.8 against 6.6, 9.9, 9.3, 7.7. The table above is from before either.

## Real programs

[The details](details/figures.md#file-servers) have the figures. Of the first 36 striped copies of 512 kB on lossy paths four took a second longer, and no pinned one did. That looked like a bug.
In 90 more of each it was two striped and five pinned, and the simulation has it on the same seeds for both. Nothing stalls there: TCP has probably lost a segment before its stream began.

## What is left

[A later entry](striping-policers.md) takes up the policers.

- On 40 drawn networks the mean is 89%, with each counted as 100 at most. The worst, 44 to 50%, have over 20 policers. Nothing shows which lanes share those, so they are found by chance.
- Lanes that share some of several policers are not reduced to one each. Two policers of unequal rates can pass for one, and so can eight for the first 5 s, if the transfers were still speeding up.
- Calls beside a striped transfer take 15.5 ms at a round trip of 10, against 10.8 beside a pinned one, as no path is free.
- `lanelab chaos` held every promise with five hosts striping. Seven hosts on four shared cores broke the 3 s limit, striped or not, and once sent a Nebula packets out of order. That was not traced.
- Several striped connections compete as one on each path.
- BBR on paths of under 1 ms and 30 Mbit/s gets 70 to 85%.
- The first 80% takes 0.5 to 0.7 s at 10 ms, where one link takes 0.1. The likely cause is that CUBIC leaves slow start on the first path.
