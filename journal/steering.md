# Keeping a flow on one TUN queue, and what a packet costs at the kernel's edge

All figures are from one 32-vCPU AMD EPYC VM on Linux 7.3, in network namespaces. The timings come from throwaway
programs, run while other work kept the load average near 5: differences under about 15% are noise.

## The problem

Each TUN queue has its own reader. If two packets of a flow come out of two queues, their order is lost before we can
number them, and nothing downstream can restore it. So the choice of queue decides whether the order promise can hold.

The kernel's own choice fails in two ways. The test: 8 queues, 200 UDP flows from real sockets, 100 datagrams each, every
fourth one 3,000 bytes and so cut into three fragments. Then one reply was written to a queue other than the flow's,
and the flow sent once more.

| Steering | Flows split over two queues | Packets off their flow's queue, of 30,000 | Flows that moved after the write |
|---|---|---|---|
| The kernel's, IPv4 | 180 of 200 | 13,500 | 200 of 200 |
| The kernel's, IPv6 | 181 of 200 | 13,575 | 200 of 200 |
| Our program, IPv4 | 0 | 0 | 0 |
| Our program, IPv6 | 0 | 0 | 0 |

The kernel hashes fragments without ports, so a flow stays whole only by the 1 in 8 chance that both hashes agree. It
also sends a flow to whichever queue last wrote its reverse.

## The choice

An eBPF program, set with `TUNSETSTEERINGEBPF`, picks the queue from the packet alone. A first fragment is hashed with
its ports and records its queue in an LRU map of 8,192 entries, which later fragments look up. With a program attached,
writes no longer move flows, so any thread may write to any queue.

Considered and not built:

- **Hashing addresses only.** It needs no map, but puts all traffic between two hosts on one queue, and that is the main job.
- **Writing through a detached queue.** It stops the moves but not the fragments.
- **Classic BPF.** The TUN takes only eBPF for steering, and following fragments needs a map.

The program loads for a user who is not root and holds only `CAP_BPF` and `CAP_NET_ADMIN`. With `CAP_NET_ADMIN` alone it
is refused, and the device opens with one queue: slower, but in order. It is written in `cilium/ebpf/asm`, so the build
needs no C compiler. `TestKernelAgreesWithQueueOf` holds it to its Go twin on 1,000 random datagrams with options,
extension headers and fragments.

Its cost could not be told from noise. A 64-byte `write` by an application into the device took 2,190 and 2,259 ns with
the program, 2,177 and 2,424 ns with the program loaded without root, and 2,310 and 2,313 ns with the kernel's steering.

Limits: a later fragment that is forwarded ahead of its first is placed by addresses and protocol, and a packet with
more than 16 IPv6 extension headers by addresses alone.

## A hash that beats chance

Parallel transfers differ only in one port, and those ports come in runs. A good random hash wastes queues on
collisions. Ours uses the addresses for a random starting point on a circle, and lets each port turn it by an irrational
share (1/√2 for the higher port, 1/φ² for the lower), which spreads runs evenly. Mean number of queues that 8 flows
occupy, over 10,000 trials:

| Source ports | 8 queues | 16 queues | 32 queues |
|---|---|---|---|
| 1 apart | 7.26 | 7.80 | 8.00 |
| 2 apart | 6.51 | 8.00 | 8.00 |
| Random even steps of 2 to 16, a model of Linux's `connect` | 5.47 | 6.88 | 7.73 |
| For comparison, a perfectly random hash | 5.24 | 6.45 | 7.18 |

The gain is small for the third row, which is the common one. No fixed hash gives 8 flows 8 readers out of 8, so the
device should have several times more queues than there are heavy flows.

## What cuts the cost of a small packet

Nanoseconds per 64-byte UDP datagram, on one thread. Each figure is the median of 2,001 batches of 64, from two runs.
A write includes delivery to a local socket.

| Operation | ns |
|---|---|
| `read` | 487, 554 |
| `read` of an empty queue | 321, 356 |
| io_uring, 64 reads in one call | 495, 547 |
| `write` | 1,539, 1,539 |
| io_uring, 64 writes in one call | 1,516, 1,588 |
| `write` with `IFF_NAPI` | 2,220, 2,365 |
| One USO `write` of 64 datagrams | 368, 374 |
| The same as a `writev` of 65 parts | 368, 378 |

- **io_uring was the wrong guess.** An empty read costs two thirds of a full one, which suggested that the system call was
  the cost. Batching it away gained nothing. The rings used `SINGLE_ISSUER` and `DEFER_TASKRUN`; registered files and
  buffers were not tried.
- **`IFF_NAPI` made UDP writes 45 to 55% dearer.** It is not used.
- **Joining datagrams into one USO write is four times cheaper**, and gathering the parts is free.
- Sweeping idle queues with `read` is dear. Ask `epoll` which ones are ready.

Nanoseconds per UDP send to one address over veth, in `sendmmsg` batches of 32, with the far end discarding at once. The
ranges cover six runs: two each with trains of 1, 8 and 64 datagrams of 124 bytes.

| Socket | 1 thread | 8 threads |
|---|---|---|
| One each, unconnected, default `IP_PMTUDISC_WANT` | 2,929 to 3,667 | 3,404 to 3,840 |
| One each, `IP_PMTUDISC_DO` | 2,974 to 3,512 | 3,005 to 3,824 |
| One each, connected | 2,702 to 3,312 | 3,137 to 3,407 |
| One for all threads | 3,054 to 3,930 | 4,098 to 4,875 |

- **A send costs about 3 µs whether it carries 1 datagram or 64**, since veth passes a train whole. Long trains are what count.
- The shared IP ident counter was expected to hurt with 8 threads. `IP_PMTUDISC_DO`, which avoids it for single
  datagrams, gained at most 16% and was not always ahead. It would also refuse datagrams that need fragmenting, so the
  default stays.
- Connected sockets gained about 10%, at the price of a socket per peer and lane. Not taken. Sends now go through [outlets](transmit-rings.md).
- Sharing a socket among 8 threads cost about 20%, which is why `Ports.Sender` spreads them over the listen port's group.

## Found on the way

- Under the default mode, a single IPv4 datagram leaves with DF set, but the datagrams of a GSO train longer than the
  route's MTU leave without it. A narrow router will refuse a full-size probe and fragment the data beside it.
- The first socket on the listen port turns on `SO_REUSEPORT` only after its bind. That makes the bind exclusive, so we never
  join another program's group, and a second Laneway gets "address in use". A program of the same user that sets
  `SO_REUSEPORT` before binding can still join ours. The sorting program never picks its socket.
- A multi-queue TUN has the same trap: a second daemon would add its queues to our device. `IFF_TUN_EXCL` prevents it.
- This kernel has no IPsec transforms with which to provoke `EIO` from a segmented send, so that fallback's test
  injects the error with seccomp. The narrow-route fallback is tested on a real narrow route.
