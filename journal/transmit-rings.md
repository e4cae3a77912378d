# One transmit ring for each leg, and no fragments

## The problem

With XPS, `netdev_pick_tx` chooses a ring by the sending CPU, and two rings pass each other. On a veth with 8 shaped rings and a sender that changes CPU, 220 of 10,539 datagrams reached
Nebula out of order. The kernel remembers a ring only for a socket with a cached route, which means a connected one.

## Options

| Option | Verdict |
|---|---|
| A connected socket for each leg | 7,200 on a hub. They take arrivals from the listening group, and lengthen the lookup for its port |
| Send each leg from one CPU | Every probe and light packet would need a hand-over, to a core that may be busy |
| Follow the last CPU while the socket has a queue | A real card nearly always has one, so this is pinning again |
| **A send-only socket for each port, connected to loopback** | Kept |

The remembered ring applies whatever the destination, so one such *outlet* serves every peer, and names its source in each send. The listen port has 16, by destination.
IPv4 cannot set DF for one send, so each comes twice: with DF for lanes, and without for Nebula. Outlets are not handed over at an upgrade. [Both of those were mistakes](bugs/route-follows-the-socket.md).

## What went wrong

- Recent kernels choose again once a second (`txq_reselection_ms`), even with a queue. An outlet renews its ring first: while empty if it can, and otherwise from the CPU that chose last.
- That left one burst of 150 reordered in most runs. ARP was blamed, wrongly. Counting each ring's packets showed that those kernels also choose again whenever the socket is empty, so the
  CPU on record was stale. It is now noted at each such send, and 16 runs of 16 were clean.
- Opened at first use, outlets made the count of descriptors depend on the traffic. They now open at the start.

## What is left

- A queue that empties between our look and our send leaves the record stale. That costs one reordering, if the socket is then never empty for 400 ms.
- With the loopback device down, the ring is never remembered. IPv6 also [forgot it at a change of rules or addresses](bugs/ipv6-forgets-the-transmit-ring.md).
- A connected socket has its own hash, so a fair queue on the sending host sees the peers of one outlet as one flow.

## DF

Lane data and probes use `IP_PMTUDISC_PROBE`. Behind a router of MTU 1,400 with working ICMP, the kernel used to fragment the probes, so the path was never fitted. The price is that
a packet too long for the path is lost, and not fragmented, until the probes have found the width.
