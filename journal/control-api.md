# The daemon's wiring and its local API

All figures come from a 32-core VM that was busy with other tests, so trust the ratios.

## One control goroutine, and how it is woken

The mesh, the lanes and discovery are state machines with one deadline between them, so one goroutine drives
them with no locks. Lane probes want their timers below a millisecond. Go's timers do not give that in a
process with nothing else to do, because the runtime sleeps in `epoll_wait`, which counts in milliseconds.
We measured how late a goroutine wakes, over 500 waits each:

| Wait | `time.Timer`: median, p99 | A timerfd read through Go's poller, then a channel |
|---|---|---|
| 100 µs | 1,023 µs, 1,075 µs | 69 µs, 129 µs |
| 300 µs | 793 µs, 878 µs | 70 µs, 120 µs |
| 2.5 ms | 676 µs, 829 µs | 62 µs, 200 µs |

So both the control goroutine and the plane's expiry use a timerfd. It is armed again only for an earlier
deadline, so most events cost one atomic load and no system call.

## Queues

Anyone can send a handshake or a recv_error, so those cannot share a queue with authentic events. There are four:
live tunnels, local requests for a tunnel, handshakes, and unauthenticated hints. All authentic events share the
first, which keeps each tunnel's in order. One source address can hold a quarter of the handshake queue.

Strict priority would let a lighthouse that is saturated with queries answer no handshake and no `status`. So up
to 64 live events are served for each turn of anything else, and all waiting ones before a timeout is judged.
We chose this by reasoning and did not measure strict priority.

## A lighthouse was slower than Nebula's

Its control goroutine spent most of its time in the two `sendmsg` calls of each query (see
[old-protocol.md](old-protocol.md)). So, when more events were waiting, it sealed a lighthouse message and left
the system call to one of up to four couriers. With 16 clients for 3 s, three interleaved runs:

| Server | Thousand queries a second | CPU seconds |
|---|---|---|
| Nebula 1.11.1 | 69, 62, 70 | 3.1, 3.0, 3.2 |
| Laneway, sending on the control goroutine | 55, 60, 63 | 3.8, 4.2, 4.2 |
| Laneway, with couriers | 148, 205, 204 | 10.2, 13.0, 12.9 |

That is 3× Nebula at the median, bought with cores: a query costs no less CPU. A full courier queue makes the
control goroutine send for itself, so nothing is dropped, and a lighthouse with no backlog hands nothing over.
Against a tuned Nebula this was not enough, and the couriers were removed: see [roles.md](roles.md).

## The socket

The default had to suit several daemons with one config, and no root.

- An abstract socket is unique to a network namespace, but has no permissions, and cannot be reached from outside it.
- A name made from the port or the process ID changes at a restart, which breaks scripts and leaves litter after a crash.
- We took the certificate's name, with `-2` and so on for a twin. A socket that refuses connections is stale, and a
  frozen daemon's does not refuse. Daemons lock the directory while they look, because a socket between `bind` and
  `listen` looks stale too. Among several, the client takes the one whose owner, by `SO_PEERCRED`, is in its namespace.

The mode is set with `fchmod` before `bind`, so there is no moment at which others could connect.

## Status in a storm

A request copies the peers on the control goroutine, and does the rest on its own. With a hub held to 4 cores and 900
real daemons opening 7,200 lanes at once, 25 runs of `laneway status` over the first 7 s took a median of 99 ms and at
worst 450 ms, process start included. No event was refused. The copy costs the control goroutine about 5 ms.

Polling is not free in memory. That hub held 113 MB unpolled (a live heap of 59 MB) and 152 MB after those 25 requests.

Nothing measures a Nebula peer's rate in the background, since that would keep an idle daemon awake. A request
compares its byte counts with an earlier request's, or waits 100 ms and reads them twice.

## Smaller decisions

- **Metrics are a function of the status**, as are health and `doctor`, so they cannot disagree. Our own series
  ignore `stats.namespace`, because shipped alert rules need fixed names.
- **The client checks the clock.** A systemd system call filter can kill a service for `adjtimex`.
- **`encoding/json` passes C1 controls and direction overrides**, so `--json` is escaped once more.

## What running it showed

- An idle peer read as "0/8" lanes, in yellow, which looks like a fault. It now reads "idle".
- A host whose handshake with its lighthouse had already timed out still said "connecting" for its first 2 s.
- New certificates at both ends under load lost no datagram between Laneway hosts in the runs we read, and broke no
  connection with Nebula 1.11.1. With Nebula on two overloaded cores, UDP was lost in two ways. Its default socket
  buffer overflowed (17 to 1,793 receive errors in 6 s). And it sends on a new tunnel as soon as it has
  answered, so up to 72 packets arrived before we had read the answer. The last 512 such datagrams are now kept, and opened with the tunnel.
