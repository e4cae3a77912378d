# Tunnels over TCP, where UDP is blocked

**Problem.** With UDP blocked, a host joined its fleet, showed `online`, and had no tunnel. `join` ignored `HTTPS_PROXY`. Rented containers often have only TCP, or only a web proxy.

**Targets.** Half of our UDP relay's rate for 8 transfers, unshaped and at 40 ms, and 1.5 s from a start to the first byte. Tailscale 1.102.5's DERP had been timed earlier on four vCPUs at 181 and 33 Mbit/s, and 5.1 s. It has since been [timed in turn](checks/rented-hosts.md#tailscale).

## Where it sits

| Option | Why not |
|---|---|
| TCP between any two hosts | Hosts with no UDP mostly take no connections either, and discovery would need new addresses that Nebula must not see |
| A carrier that hides below `mesh`, and passes for the relay's UDP address | It would need its own judge of when UDP is dead, and lanes would search 128 ports that are all one connection |
| **A kind of path, to lighthouses and relays only** | Chosen. Other peers are relayed as ever, so Nebula and older Laneways need nothing new |

A path on TCP is *fixed*, as a relayed one is: it has no ports to choose and nothing to punch. About 40 of the tests for a relay asked only that, and became `Path.Fixed()`. After that, `mesh` and `lanes` needed about 60 lines:

- **Falling back is a handshake.** A dial's third attempt goes by TCP too, and so does the first for a silent peer. The new tunnel replaces the old as at any renewal, so order and relay entries are kept by code that was there.
  A tunnel never roams from UDP to TCP, so a straggler on TCP cannot undo a return.
- **Returning is how a relayed tunnel finds a direct path.** Tests go by UDP, and an answer moves the tunnel. So losing a race to TCP on a slow path costs little.
- **Lane n takes channel n,** as through a relay, and a channel picks the connection. Light flows keep to the base, and so to a connection of their own.

A dialled path's address is the peer's overlay address, since behind a proxy the host may never learn another. An accepted path has its first connection's source, so allow lists and the fair share of handshakes work.

`github.com/gorilla/websocket` lets the frame size be set. `github.com/coder/websocket` was not tried.

## Strangers

The carrier sees no keys. But the daemon sends anything other than a handshake, a recv_error or a test request only to a peer that has shown its key. So the first such datagram *proves* a session.
Until then a connection has 5 s, and its long runs are dropped. A first version also took only 256 runs from it. After a relay's upgrade a busy host used those up in 80 ms, before its test got through, and stalled for up to 17 s.

## Stalls

`TCP_USER_TIMEOUT` sees only as far as a proxy. A WebSocket ping waits behind the proxy's buffer, and so takes a queue for a stall. So the receiver writes within 100 ms of any run, and the sender gives up after a time with nothing read, plus the time that the connection took to make. That was first 0.8 s.

What each change gained, with every connection blackholed and then the relay upgraded, under load:

| Change | Effect |
|---|---|
| The limit went from 2 s to 0.8 s | The longest gap in UDP fell from 2.5 s to 1.2–1.5 s |
| A stall ends the session's other quiet connections too; a relay ends its connections as it hands over; any sealed datagram shows a session's new path; no count of a stranger's runs | Together, on starved cores, the longest gap fell from 7.8 s to 2.5 s |
| A queue drops after 300 ms, not 50 | It had dropped tens of thousands of datagrams with no fault, on starved cores. It now drops a quarter to a half as many |
| A write that blocks while nothing is read is a stall too | A last answer could end the wait just as a write blocked, and one run in six with no lanes stalled for 10 s. Then none of eight |
| A new path moves all of a peer's tunnels, and a dial races up to four connections | Not timed alone. The first follows from a run in which the primary moved 2.7 s after a spare |
| `Relocate` dials a silent host that has TCP addresses | When UDP dies under a direct pair, traffic resumes in 1.8–2.5 s, not 6.5 |

## What the chaos changed

[The first chaos with such hosts](checks/rented-hosts.md) broke promise 4 in 218 places. That page has the runs after each step.

| Found | Change |
|---|---|
| A dead link of the relay's cost 3.5 s: a dial waited 2.5 s at one address | Racers take the addresses in turn. They race through TLS, since a SYN passes a path that drops long packets. Lanes dial only while the base is up |
| What a stalled connection held was lost, so the TCP inside backed off | Each message counts what its sender has read. Up to 512 kB that was not counted goes first on the next connection, and the tunnel drops copies. With the limit at 0.4 s, a blackhole of all connections stalls TCP for 0.55 to 0.77 s, not 1.1 to 1.2 |
| At 30% loss, or with 40 ms more delay under BBR, a connection crawls and is never silent | The count also times one message. A lag beyond the limit ends the connection, and the limit doubles while lags go on |
| The end that gave up sent a FIN, which waited behind the hole | It sends a reset |
| BBR bore 30% loss for 3.7 s with little lag, while UDP inside was dropped | The base moves when a tenth of its segments go again for that long |

**What failed: a limit of 0.4 s for all.** It passed the chaos, and 30 hosts on four cores. With 100, a copy took 51 s where it had taken 12: slowness passed for stalls and lags, and the new connections took the CPU that was short. Which of the two rules did more was not taken apart.
The short limit now needs the kernel's word that it is resending, and a lag that the path loses or, for the base, is full. Otherwise the limit is 1 s. A dial that has reached its peer waits longer for the next racer.

| 100 hosts on four cores, s | Before all this | 0.4 s for all | With the kernel's word |
|---|---|---|---|
| Downloads | 8.0, 11.7, 15.5 | 50.8 | 5.9, 8.3, 10.3 |
| Uploads | 49.8 | | 8.2, 8.8, 10.9 |

The columns were not all timed in turn. **Wrong guess:** that `tcpi_last_data_recv` shows a host that is only slow to read. Segments behind a hole renew it too, so a path that dropped long packets never looked silent. Unread bytes are asked for now.

[It can still take over 3 s](bugs/tcp-carrier-on-starved-cores.md).

## Uploads

They had 44% of the UDP relay's rate. Go's TLS makes a system call, and so a packet, for each record of 16 kB. A message's records are now written together.

| Unshaped uploads, three runs in turn | Mbit/s | Gbit for each CPU-second |
|---|---|---|
| By UDP | 4,900 (4,059–5,931) | 1.56 |
| Before | 2,600 (2,229–2,647) | 0.77 |
| **Written together, by 256 kB** | 3,192 (2,711–3,268) | 0.93 |
| By 66 kB, with frames of 16 kB, to stay in the cache | 2,904 (2,566–3,123) | 0.86 |

**What stands in the way, unshaped,** is that the cores are 94% busy, and no one thing fills them. AES, of the tunnel and of TLS, takes 24%, copies in Go 10%, the kernel's copies and pages 11%, and the WebSocket's mask 3%.
A byte is copied four times on its way out of the dialler, and twice into the relay. Framing of our own could save two of those, and was not tried.

**At 40 ms it is the paths.** Eight connections hashed onto eight paths find 5.25 of them on average, which is 1,000 Mbit/s, where lanes find all. In one run, `ss` showed three with the same queue of 16 to 20 ms, and 3 ms at the others.
To try: make again a busy connection that has a queue while another has none.

## Result

[The figures](../docs/performance.md#with-no-tun-device-or-no-udp) have TCP at 52% of the UDP relay down and 49.8% up unshaped, and 54 and 53% at 40 ms. So it is at the target, with no margin: single rounds gave 39% to 74%, leaving out two in which UDP's own run was slow.
The set above, at another time, gave 65% up, and 78% down. Against DERP it is ten times or more. The first byte comes 0.3 to 0.9 s after a start.

## Not done

- The outer connections have the system's congestion control. With CUBIC and 0.1% loss they carry an eighth to a fifth of what UDP does, and repair cannot help. BBR carries over half, but a user with no privilege often may not choose it.
- The simulation has no TCP carrier. Its tests are on real daemons, and CI's chaos has no such hosts.
- Of real web proxies only tinyproxy was run, and no load balancer. The chaos has none, and behind one the kernel sees only the first hop.
