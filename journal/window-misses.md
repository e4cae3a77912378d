# Where lane windows still miss their targets

Figures are of d54ce73 unless stated. None of the changes to the window or the scheduler below is in the product.
[A later entry](policers-and-throttles.md) mends `main-policer`, whose main cause was another, and throttled paths.

## `main-policer`

Three runs of 6 s in turn, on 32 quiet vCPUs, gave 79, 78 and 75% of capacity, and da8302b 63, 66 and 65.
The first guess was that lanes shared paths. But each run ended with eight lanes on eight paths. The rate climbs for about 3 s, and then falls back.
One such path alone, on three cores, was filled to 102%.

**The likely cause, not confirmed.** A policed window grows as a TCP would at our *smoothed* round trip. Under 4 ms that growth falls with the round trip's square,
and on a LAN the round trip is mostly the two hosts' batching. Taking the least round trip and the standing queue in its place was built, but not timed at 20 Gbit/s.

## `files80`

Two lab runs on three cores gave 58 and 70%. In three readings of `ss -ti`, 11 of 30 sockets had a slow-start threshold of 32 to 61 segments, on paths that hold about 350.
HyStart had ended 37 slow starts by delay and 13 by a train, and only 95 segments were resent. Such a connection grows by 5% a round trip for most of its file, while its lane's window is not the limit.

The delay is probably ours: a new stream can wait behind another's turn of 64 kB, which is 5 ms at 100 Mbit/s, and the paths' queues stood at up to 8 ms. HyStart's threshold there is 5 ms.
[A later entry](many-files.md) serves new streams first.

An initial window of 32 on the route gave 54 and 70%, with 10 to 15% of the lab's packets overdue. That shows neither gain nor harm. It is `experiments/windows/initial-window.patch`.

## Drawn networks

`simbench wan` draws loss up to 2%, round trips of 1 to 200 ms, queues of 3 to 150 ms, policers, and 2 to 32 transfers. Its ideal loses nothing.
Seeds 1 to 80 have a median of 100% of the ideal, a 5th percentile of 68, and at worst 55. Eight of the 14 under 90 have policers.

| Seed | 9 | 12 | 18 | 19 | 30 | 58 | 64 | 76 |
|---|---|---|---|---|---|---|---|---|
| d54ce73 | 76 | 62 | 55 | 73 | 68 | 82 | 59 | 78 |
| With the least round trip, and both changes below | 85 | 51 | 73 | 74 | 92 | 79 | 78 | 86 |

These seeds were picked as the worst, so some of the gain is chance. The changes were not measured apart.

- **Lanes are added only if all are full.** Seed 30 kept 31 transfers on eight lanes and five paths of nine. Asking for three quarters took it to 31 lanes.
  With that and the least round trip, `TestPathsThatWorkAgainAreSoonUsed` failed on seed 4, at 6.5 s. Which of the two did it is not known.
- **A leg is cut twice as it finds a policer.** In seed 64 it fell to 117 datagrams of about 185, and at 107 ms had regained only 141 after 5 s.
  With one cut and the least round trip, the model's `policer-loss` fell from 92 to 87, so one cut was dropped. It is `experiments/windows/one-cut.patch`.
- In seed 73, at 200 ms with jitter and loss, two of three CUBIC transfers stayed far below their paths' rate. That was not traced.

## Every target

Rows with a link were not measured again.

| Case | Target | Figure | |
|---|---|---|---|
| 0.1% loss at 10 and 40 ms | 90 | [102](checks/windows-timed.md); [93 to 101](checks/main-job-timed.md) | Met |
| `main-loss` | 85 | [96 to 98](checks/main-job-timed.md) | Met |
| Queues of 2 ms | 90 | [94, 42, 98](checks/main-job-timed.md) | Met by the median |
| `main-wan` | 90 | [83 to 93](checks/main-job-timed.md) | Missed, probably by unpaced starts |
| `main-policer` | 90 | 75 to 79 | [Since met](policers-and-throttles.md) |
| `trunk40x2`, simulated | 95 | 101, at worst 99, on 4 seeds | Met |
| 5th percentile of `farm` and `random` | 90 | [88, 84](window-on-unseen-networks.md) | Missed, not traced further |
| `spread-warm` | 90 | [86 to 98](checks/main-job-timed.md) | Missed by the median, not traced |
| `files80` | 85 | 58, 70 | Missed, as above |
| Back to 95% after paths work again, simulated | 5 s | 2.4 s, at worst 3.1, on 4 seeds | Met |
| Off a throttled path, on real daemons | 5 s | 14 s | [Since met](policers-and-throttles.md) |
| Others' CUBIC at 40 ms, in short queues and behind policers, modelled | 80 | 77 to 95 | Missed in 4 cases of 9 |
| Clean `main` keeps its rate and cost | 95% | [100% and 90%](clean-lan.md) | Rate met, cost missed |
| Calls beside transfers | No slower | [2.9 ms against 3.0](checks/windows-timed.md), beside six | Not timed with every path full |
| Toward a fast Nebula | 6.4 Gbit/s | [5.9](nebula-pace-under-loss.md) | Missed, not traced |
| Ten minutes on real daemons | | | Not run |
