# A new connection's first flight is repaired

## The problem

A flow became a stream once it was heavy, after 24 KiB. On a path that loses 4%, half of all connections lose one of those 17 segments.
CUBIC then leaves slow start at about ten segments. The stream hides every later loss, but the window grows as Reno's does, and takes over ten seconds to fill the path.

Of 80 drawn networks (`simbench rough --tcp cubic`), nine got under 80% of clean paths. The worst was one transfer on 183 Mbit/s that lost 1.1%: it had 6 Mbit/s in its first second, and 29 in its eleventh.

## Options

| A connection is a stream from its first full segment | Networks under 80%, of those 80 | The worst, % | Of 120 fresh ones | The worst, % |
|---|---|---|---|---|
| Only if it is urgent, or a crowd is expected | 9 | 11 | 9 | 11 |
| Always | 4 | 60 | | |
| **Where the round trip is over 20 ms, or a lane is full** | 5 | 60 | 4 | 50 |

On a short path CUBIC soon regains the loss, and a stream's markers and Acks would cost each short answer datagrams. With BBR the mean of the 120 was 96.0% before and after.
Medians of six seeds of `files`, `loss40`, `wan40`, `trunk40`, `zipf` and `rough/loss` moved by under a point. Striped files of 0.1 MB went from 143 to 139.

## Not at a hub

The simulated night did not change. But three real nights of 105 hosts on four busy vCPUs, in turn, dropped more: 6.4 to 9.8% in the scenes against 4.9 to 5.7, and 14.5 to 15.2% in the frames against 9.8 to 11.1.
That was not traced. So a hub does not do it, and uploads to a hub have their own opening.

## What is left

The four that remain lose 4 to 9%. In one, both transfers still grow as Reno does. The guess is HyStart, which takes the wait for a repair for a queue.
