# Checking the promises from outside

The daemon's counters cannot vouch for the daemon. `lanelab chaos` and the end-to-end tests judge what clients sent and got,
and what crossed the wire. Figures are from a 32-vCPU EPYC VM that was running other work.

## Checking every byte without becoming the bottleneck

A generator or a hash per byte would compete with the cipher for the cores being measured. Each stream is instead a seeded phase
of one random pattern, 130,003 bytes long. That fits a core's cache, and the length is prime, so lost or repeated segments cannot put
the stream back in step. The sender uses `sendfile` from a memfd, and the receiver `bytes.Equal`, on blocking sockets.
It was the only design built, since it was fast enough (`go test -bench . -benchtime 1x ./internal/lab/traffic`):

| Tool | Rate |
|---|---|
| TCP on loopback, 1 and 8 streams | 44 and 213 Gbit/s |
| UDP on loopback, 16 flows of 64 bytes, `sendmmsg` | 2.9 to 3.1 Mpps, all checked |
| The same with `UDP_SEGMENT` | 5.2 Mpps, all checked |
| `sendmmsg` alone, into a full TUN that nobody reads | 5.6 Mpps |

`UDP_SEGMENT` is an option and not the default: a TUN with UDP offload takes 64 datagrams as one packet, which flatters a daemon.

## Does the checker catch anything?

`lanelab chaos --seed 1 --duration 45s --binary ...`, with the guards removed through `go build -overlay`:

| Daemon in Laneway's place | Once | In order | 3 s |
|---|---|---|---|
| Laneway | held | held | held |
| Nebula 1.11.1 | held | broken, 4 flows | broken, 19 times |
| No order guard (`flow.pass` accepts all) | held | broken, 6 flows | held |
| No replay window (`Window.Accept` accepts all) | held | held | held |
| Neither | broken, 4 flows | broken, 9 flows | held |

We expected the fourth row to fail. It does not, because a copy's counter is not above its flow's last, so the order guard drops it
too. No client can see that mutation. `TestReplayedAndMovedPacketsAreDropped` therefore also requires that a replay be counted
as `replay`, and fails on that build.

## Where the checker was wrong

- **A stock sender reorders before it numbers.** With both ends starting at once, 92 of 22,059 datagrams from 1.11.1 arrived out of
  order at Laneway, and 92 of 22,302 between two 1.9.5 hosts. Our reading is that stock sends what it queued during a handshake after
  newer packets, under higher counters, which no receiver can undo. Reordering from a stock sender is now forgiven within
  1 s of its handshake, up to the 100 packets that it queues, and nowhere else.
- **Two tunnels in turn are not two at once.** Comparing each index's first and last use reported Nebula itself as holding two tunnels
  for 4.4 s. An index that returns after a second's absence now starts a new entry.
- **A move is not spraying.** A limit of 50 changes of source port a second fired once. Repeats of that seed showed up to 45 in 7 ms, between
  just two ports, as two paths' queues drained side by side. Spraying now means changes that go on for over a second, or for a quarter of one in all.
- **Orphans that were new tunnels.** After teardown, hosts had a tunnel and pending handshakes again. They went away once the run
  blackholed the overlay first, which stops closed TCP connections from retrying.
- **Growth that was not a leak.** Over 10,000 tunnels the heap grew by 2.2 to 2.6 MB. The profile showed one more worker's
  read buffer, and the last 5,000 tunnels added 35 to 120 kB. The test now holds the daemons to one processor.

## What these tests cannot see

- A process cannot be given its own wall clock. A mock shakes hands an hour ahead, and the real daemon then starts with its certificate.
- A real daemon will not seal another host's address, so the mock does that too, on the base tunnel only.
- Rekeying by volume takes hundreds of gigabytes. From outside, keys change only through a new certificate.
