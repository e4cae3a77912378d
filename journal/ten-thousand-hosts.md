# What breaks first on the way to 10,000 hosts

## Method

`go test ./internal/sim -run SiteRestart -sim.hosts N` runs the real state machines for one lighthouse, one hub and N hosts, a tenth
of them without lanes. Each host sends the hub a packet a second, all at the same instant. The hub has `lanes.open: always`, and
every host has 2 workers at 200 µs a job. That test stops at its 2 s limit, so the times below come from a copy without the
limit. They are virtual, to the nearest 100 ms, from one seed. 10,000 hosts take 6 GB and a few minutes.

The simulation charges nothing for packets or for the control goroutine, and a batch of 8 lanes as one job. It finds bounds and
rate limits, and not a lack of CPU.

## The first thing: a restarted hub cannot tell its peers

| Time until every base is up | 1,000 hosts | 3,000 | 10,000 |
|---|---|---|---|
| The site starts | 0.2 s | 0.4 s | 1.1 s |
| The site restarts | 0.2 s | 0.4 s | 1.2 s |
| **The hub restarts** | 1.8 s | **4.0 s** | **8.0 s** |

We expected the handshake queue to give way first. It was the message before the handshake. A peer learns that the hub has restarted
from a recv_error, and strangers can cause those, so two limits apply. The data path raised one event per 20 ms for each of 1,021
buckets of indexes. The mesh then sent at most 4,000 a second. A peer that lost out waited for its own next packet, a second later.

| The hub restarts | 1,000 | 3,000 | 10,000 |
|---|---|---|---|
| As it was | 1.8 s | 4.0 s | 8.0 s |
| Each index answered once outside the budget | 1.8 s | 3.0 s | 8.0 s |
| 65,521 buckets | 0.8 s | 1.0 s | 5.0 s |
| Both | 0.8 s | 1.0 s | 3.0 s |

Our first guess was the budget, since each peer that is told sends four tests, and each of those drew four more recv_errors. Fixing
that alone did next to nothing. It matters only once the buckets are out of the way. Both changes are in, with 16,381 buckets;
the table was not measured again at that size.

## What comes next

**The queue of messages 1 holds 4,096.** At 10,000 hosts the lighthouse shed 13,773 at the start, and a restarted hub 10,991.
Nothing failed, since a shed host tries again 100 ms later. The schedule then lengthens, and gives up after about 5.5 s.

**Lanes cost real time.** The simulation had them all up in 2.2 s. A real hub spent 0.93 s of CPU on 7,200 lane handshakes and 0.29 s
on 900 base ones. By proportion, 10,000 peers with `lanes.open: always` need 13 s of CPU, or nearly 7 s on a 4-core hub's two workers,
and about 500 MB for their lanes. With lanes on demand they need 3 s of CPU. These are extrapolations.

**Probes toward a dead hub.** Each peer with data in flight searches for a path before it gives up on the tunnel. That costs the
simulated hub nothing, and it was the worst load on the real one at 900 peers: see [scale](scale.md).
