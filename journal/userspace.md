# A host with no TUN device

**Problem.** Farms rent GPU containers that have no `/dev/net/tun` and no capability. There `join` worked and the daemon exited, and `tun.disabled` let no program use the overlay. A model that tried Laneway as a farm's operator
needed Tailscale beside it for that reason.

**Targets.** With both ends in user space, through SOCKS5: 30% of our TUN's rate for 8 transfers, in 250 MB; and 80% of 8 × 200 Mbit/s with 0.1% loss.
Tailscale 1.102.5 had been timed earlier on four vCPUs at 1.9 Gbit/s in 925 MB, and at 123 Mbit/s. It has since been [timed in turn](checks/rented-hosts.md#tailscale).

## The seam

`pump.Run` took a `*tun.Device`. It now takes a `pump.Device`, which has queues with a descriptor and a writer for each thread. That is one more indirect call for each write, and none for each packet.

| Option | Why not |
|---|---|
| A socket pair in place of the TUN queue | Two more copies and system calls for each packet |
| gVisor's `channel` link, read by a goroutine | One queue, and a goroutine between TCP and the workers |
| **Queues of gVisor's own packets, each with an eventfd** | Chosen. A worker copies a packet once, into the buffer that a stream keeps |

The link says that it has the host's GSO, so gVisor hands over super-packets of 64 kB with no checksum, as the kernel does. They get a virtio header, and `plane` cannot tell the two devices apart. Windows, repair and lanes needed no change.
In the other direction joined writes go in whole. gVisor checks the checksums of [those that were not joined](#a-wrong-datagram).

`tellSender` delivers with an `Ingress` locked, and gVisor answers some packets inside that call. Its answers only join a queue, so that cannot deadlock.

Three things that gVisor's `gonet` leaves out had to be added. It never calls `ModerateRecvBuf`, so a receive buffer stays at its first size. It has no way to reset. And it turns errors into text, so a SOCKS reply could not say "refused".

## The proxies

`github.com/things-go/go-socks5` was not available from the module proxy, so SOCKS5 is our own: 190 lines with UDP. The HTTP proxy is `httputil.ReverseProxy`, which rewrites a query that it cannot parse unless it is given the original back.

**A failure must not look like an end.** A proxy that closes its client's socket when the far side resets gives the program a short file and no error. So each side is reset with the other. Local sockets have `SO_LINGER` 0 until they end cleanly,
so a daemon that is killed resets them too. A Unix socket cannot be reset, so `laneway nc` and the daemon exchange HTTP chunks. A first `nc` exited at the peer's FIN, which would have cut an upload short with status 0.

A lookup goes through the status code, which takes the control goroutine. So answers are kept for 5 s.

## The one gap: gVisor's CUBIC

The first build met the unshaped target at once (8.2 Gbit/s beside the TUN's 11.9, in 139 MB), and missed the lossy one: 1,159 of 1,600 Mbit/s.
The guess was gVisor's RACK, which Tailscale turns off. Its counters showed no timeout and no spurious recovery. One flow of eight had lost a packet in its first round trips, before it became a stream, and had left slow start at 33 segments.
CUBIC then added 22 a second, where the others held 700 to 1,000.

Mbit/s for 8 transfers, each run in turn, on four vCPUs of a machine whose other cores were busy:

| | CUBIC | Reno | Reno with no RACK |
|---|---|---|---|
| 20 ms, 0.1% loss | 1,439, 1,202, 1,416, 963 | 1,453, 1,432, 1,326, 1,231 | 1,381, 1,463, 1,450, 1,470 |
| 80 ms, 0.1% loss | 808, 1,043 | 1,140, 1,102 | 1,158, 766 |
| To Nebula, 20 ms, 0.1% loss | 136, 136 | 163, 172 | 166, 168 |
| To Nebula, unshaped | 1,827, 1,755 | 2,258, 1,666 | 2,217, 1,540 |

With TUN devices, one run each: 1,492, 1,000, 143 and 1,866. Reno beats CUBIC wherever there is loss, and costs 20 MB more. Turning RACK off was not clearly better here, and it stayed on [until an outage was tried](#rack-after-an-outage).
gVisor has no way to plug in another controller. The root cause is the loss that a flow sees before repair covers it.

## RACK after an outage

Uploads [crawled for a minute](bugs/slow-after-an-outage.md#fixed-a-sender-in-user-space-crawled-after-an-outage) after a cut. Two stacks joined in memory show it: one flight and its first retries are dropped, and 20 s later the transfer had gained 290 kB, with 98 timeouts.

The cause, by reading `snd.go` and `rack.go`: a timeout sends one segment. Its acknowledgement has RACK mark the rest of the flight as lost, and enter SACK recovery, with a window of 5. But the count of what is in flight comes from the scoreboard, which has no SACK to go by, and so still holds the whole flight.
One more segment leaves, and the next waits for another timeout. With RACK off, a timeout is followed by slow start, and the same transfer ends in 0.6 s.

The outage also passes for a round trip, which is why the gaps were 13 s. So the timeout is bounded at 1.5 s, with 600 retries.

**Wrong guess:** that calls need the tail-loss probe. The tunnel's own tails stand in for it. On 80 ms with 1% loss, short connections had a median of 165 ms and a p99 of 1.17 s with RACK, without it, and with a TUN device. The slowest lose their SYN.
Eight uploads, one run each with RACK and without: 1,379 and 1,471 Mbit/s on 20 ms with 0.1% loss, 1,026 and 1,168 on 80 ms, and 712 and 593 with 1% loss there.

## A wrong datagram

The first chaos with such hosts delivered one corrupt datagram in 330,878, between two of them. The link could not check a fragment's checksum, and had told gVisor that all were checked.
gVisor also draws each IP ID at random, and keeps a stray fragment for 30 s. So after a loss, by reading, a later datagram could be put together with another's part. Packets now go straight to the IP layer, with a mark of their own for whether they need checking, and our check is gone.

## A thousand uploads

1,000 endless uploads took the daemon to 1,745 MB, which a container may not have. Each held a send buffer of twice its congestion window, and 256 kB that it had read and was waiting to write.

| One run each, on 8 × 200 Mbit/s | Peak MB | Mbit/s |
|---|---|---|
| Before | 1,745 | 1,452 |
| Connections that are in a write share 64 MiB of send buffers | 820 | 1,464 |
| And every read is of 64 kB. Not kept: eight unshaped uploads fell from 10,440 to 9,280 | 643 | 1,464 |
| **And reads are of 32 kB while over 128 wait** (three runs) | 492 (486–543) | 1,458 |

1,000 downloads fell from 388 MB to 269. The rest was not profiled.

## Result, and the cost to others

[The figures](../docs/performance.md#with-no-tun-device-or-no-udp) meet all three targets, down and up: 66 and 75% of the TUN's rate, 158 MB, and 92 and 90% of the lossy paths (78% in the worst run).

| Static and stripped, before and after the commit that added it | Before | After |
|---|---|---|
| The program, MB | 36.6 | 40.7 |
| An idle lighthouse with a TUN device, resident MB, three runs in turn | 29.9–30.2 | 33.9–35.1 |
| Of that, memory of its own and not the program's file | 5.9–6.2 | 5.9–6.6 |

So a host that does not use it pays for 4 MB of shared, clean pages, and next to no heap.

## Not done

- Receive buffers have no limit together, as `tcp_mem` is. Their bounds are for each connection and each listener.
- No container engine, Kubernetes or sandboxed runtime was run. A sandbox that lacks netlink or `SO_REUSEPORT` programs may need more.
- [The chaos](checks/rented-hosts.md) cannot tap such a host, so it judges only what programs got.
