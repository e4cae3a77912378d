# The first window

## The problem

240 files of 10 kB to 8 MB at 40 ms took a mean of 300 ms, where two round trips and one path's rate need 122. Each connection starts with ten segments, though its lane knows the path and paces any burst.
[Early acknowledgement](early-ack.md) removes that, but changes what an acknowledgement means. This is what can be had by default.

## What each setting gains

8 × 250 Mbit/s with queues of 20 ms, eight files at once, CUBIC, on four vCPUs of a busy VM. One run each, set by hand on both hosts' overlay routes.

| | Mean ms | Median to 100 kB | To 1 MB | Above |
|---|---|---|---|---|
| Linux's defaults | 300 | 135 | 270 | 453 |
| `initcwnd` 52 | 231 | 93 | 212 | 365 |
| 200 | 228 | 93 | 211 | 367 |
| 1,000 | 218 | 93 | 196 | 341 |
| 1,000, and `initrwnd` 1,000 | 219 | 92 | 207 | 346 |
| 1,000, and `quickack` | 215 | 89 | 201 | 332 |
| 700, with first buffers of 2 MiB by sysctl | 163 | 96 | 115 | 260 |
| `lanes.early_ack` | 161 | 100 | 116 | 238 |

The reader's first window is 64 KiB, so all beyond 52 segments only spares the later round trips their doubling. `initrwnd` gains nothing, since the window is cut from a buffer of 128 KiB that no route can set.
The send buffer does follow the window.

## Routes, not sockops

A sockops program could set the window for each connection, and perhaps the reader's buffer too, which the table shows to be worth 60 ms more. It was not built:

- It attaches to a cgroup, and only the root one has all the programs that use the overlay. It would run for every connection of the machine, in every namespace, and a daemon in a container could not attach it.
- A cgroup takes 64 such programs.
- `SO_SNDBUF` and `SO_RCVBUF` stop at `net.core.wmem_max` and `rmem_max`, and turn autotuning off. So it could not lift the 4 MiB that hold a long transfer either.

One metric on the overlay's own route would be simplest, but would reach Nebula peers, where nothing paces or repairs a burst.
So each far peer that takes streams has a host route. That hides whatever the operator has routed, as a `congctl` or a blackhole for part of the overlay. So it is a copy of the route that it hides, made again at each change, and its metric is so high that the operator's own host route wins.

## What it costs a crowd

The first build gave up to 256 peers a route. In the scenes of `lanelab night --small`, 108 connections then each put 64 KiB into a filer's queue at once, where there had been 13. That wait outlasted TCP's timeout.

| Two seeds, 60 hosts on four cores | Without | For every far peer |
|---|---|---|
| Scenes, times the limit | 2.77, 1.98 | 2.69, 1.87 |
| Jobs that stalled for 3 s, of 108 | 4, 0 | 34, 12 |
| Frames | 3.28, 2.56 | 2.82, 2.58 |
| Caches | 4.68, 4.23 | 4.07, 3.85 |

A crowd is known only once it is busy, and its connections have their windows by then. So a host with more than 16 far peers, which may meet one, has no such routes. 
Render hosts still had theirs. These are 900 hosts on a quiet 32-vCPU VM, three seeds in turn. The first run without was the machine's first, and slow in both phases.

| | Without | With |
|---|---|---|
| Scenes, times the limit | 1.64, 1.21, 1.32 | 1.21, 1.19, 1.28 |
| Frames | 1.81, 1.63, 1.24 | 1.38, 1.37, 1.70 |
| Dropped on the trunk in frames, % | 1.1, 2.0, 1.4 | 8.1, 4.6, 4.9 |
| Calls in frames, p99 ms | 1,225, 681, 685 | 1,043, 931, 983 |
| Stalled jobs in frames, of 1,788 | 53, 3, 1 | 19, 13, 12 |

The times are within the noise, and the drops are not. So a peer was made to lose its route once its tunnel had met a crowd. At 900 hosts [that stalled the scenes](checks/night-with-bouts-timed.md#a-change-that-stalled-the-scenes), and it was taken out again. Uploads to a hub now [open with a usual window](waves.md), whatever their route.

## The result

On the same VM `lanelab bench files240` took 271, 268 and 269 ms without the routes, and 207, 206 and 204 with them. The target was 220. On four busy vCPUs it was 240, against 300.

On slow paths it still gains, at a cost. Over 8 × 5 Mbit/s, files of up to 1 MB took 556 and 546 ms, against 659 and 650. But the stream's own queue dropped about 1,100 segments, against 60. Those never crossed the path.

Memory was not measured. The daemon keeps at most 256 addresses. A socket's send buffer may fill to about 1 MB at once, where it would have grown there in five round trips, and its limit is unchanged.
