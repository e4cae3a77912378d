# The lab's network

Figures are from a 32-vCPU VM that was compiling and testing other things at the time. Most are single runs of 2 to 4 s.

## The problem

Every claim about Laneway is measured here, so the lab must be faster than the daemon, exact about rates, and must never reorder a
flow by itself: the order promise could not be tested otherwise. The kernel has no netem. Tests also need to know which path a lane
is on, in order to kill it.

## What was chosen

- **Our own hash, in eBPF, assembled in Go.** nftables' `jhash` with policy routing was the obvious way, and was not built. It leaves
  later fragments with no ports, and the receive CPU would be picked by a second, unrelated hash. One program at the sender's edge
  writes the hash into the skb, and both the path and RPS read it. `PathOf` is ten lines of Go, and a test holds the two together.
- **Steer after forwarding.** The path is picked as the packet leaves the router, not as it arrives. IP forwarding detaches the packet
  from the sender's socket. A redirect before that would let a path's queue block the sender, which no real network does.
- **A TBF on its own veth for each path and direction**, so there is no shared lock. With 48 streams, all eight paths delivered
  2.500 Gbit/s, and 2.499 to 2.500 behind 40 ms of delay. Unshaped, 8 streams reached 151 Gbit/s.
- **Stages are never removed.** A path that stops needing its delay line keeps it, at zero delay. Taking it away would let new packets
  pass those inside.
- **No names.** Namespaces are held by descriptors, children die by `PR_SET_PDEATHSIG`, and a shell waiting on a pipe removes the
  files. The death signal follows the parent *thread*, so each child has a thread that stays to wait for it.

## What went wrong

**The cap on each 5-tuple began as a policer**, because that was five instructions of eBPF. Bare CUBIC got 1.97 Gbit/s of 8 × 2.5,
with whole tenths of a second at zero: on a round trip of microseconds it loses an entire window and waits for its timer. The case
would have measured TCP's misery and not the tunnel. With 1,024 TBFs picked by hash it gets 19.1, all there is.

**Path policers had the same trouble**, and that one is real, so it stays. The first version let a packet through and then ran into
debt, which also dropped the small retransmissions that followed: 1.34 Gbit/s bare. A bucket that must hold the packet first gave 2.58
(on another seed). Compare binaries with each other in that case, not with capacity.

**The first bench was unfair to Nebula's multiport branch.** It reached medians of 10 to 16 Gbit/s unshaped, against 30 to 36 measured
earlier, and as few as 2 of 8 shaped paths. The first suspect was the hash. It was innocent: over 20,000 seeds, runs of neighbouring ports
cover as many paths as chance predicts, and that is now a test. The cause was starting the transfers with no tunnel. The likely
mechanism is that the first replies all arrive on the base, and the TUN then steers each flow to the queue that wrote them. With an idle
tunnel made first:

| Its threads, 5 seeds | Gbit/s, median (range) |
|---|---|
| Pinned, the two ends on different cores | 29.6 (23.1–35.1) |
| Not pinned | 27.3 (23.3–37.9) |
| Pinned as it chooses | 25.7 (16.9–31.7) |

So the bench starts from an idle tunnel and pins the ends apart. One case, `cold`, keeps the harder start.

**Loss by the segment was first done by turning the delay line's offloads off**, so that the kernel cut everything up. That was simple
and correct, but a write to the TAP costs about 6 µs here, a fifth of it the interrupt to the receiving CPU. Single datagrams topped out
near 120,000 a second on each path, 1.0 Mpps in all, and one path of 2.5 Gbit/s is 206,000. Now the line reads UDP super-packets whole and cuts
them only where a fault falls. With 1% each of loss, swaps and duplicates, one flow of 200,000 full-size datagrams a second loses just its 1%.
At 400,000, some runs lost up to 26%, and `softnet_stat` showed the drops in a CPU's backlog. Traffic that arrives one datagram at a time
still has the old limit. A multi-queue TAP would raise the total but not one flow's rate, so it was not built.

**A namespace cannot default to CUBIC** on a machine whose `tcp_allowed_congestion_control` leaves it out. The lab changes nothing
outside its namespaces, so its sockets choose one by one.
