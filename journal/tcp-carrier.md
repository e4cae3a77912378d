# Tunnels over TCP, where UDP is blocked

**Problem.** With UDP blocked, a host joined its fleet, showed `online`, and had no tunnel. `join` ignored `HTTPS_PROXY`. Rented containers often have only TCP, or only a web proxy.

**Targets.** Half of our UDP relay's rate for 8 transfers, unshaped and at 40 ms, and 1.5 s from a start to the first byte. Tailscale 1.102.5's DERP had been timed earlier on four vCPUs at 181 and 33 Mbit/s, and 5.1 s. It was not timed in turn with this.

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

`TCP_USER_TIMEOUT` sees only as far as a proxy. A WebSocket ping waits behind the proxy's buffer, and so takes a queue for a stall. So the receiver writes within 100 ms of any run, and the sender gives up after 0.8 s with nothing read, plus the time that the connection took to make.

What each change gained, with every connection blackholed and then the relay upgraded, under load:

| Change | Effect |
|---|---|
| The limit went from 2 s to 0.8 s | The longest gap in UDP fell from 2.5 s to 1.2–1.5 s |
| A stall ends the session's other quiet connections too; a relay ends its connections as it hands over; any sealed datagram shows a session's new path; no count of a stranger's runs | Together, on starved cores, the longest gap fell from 7.8 s to 2.5 s |
| A queue drops after 300 ms, not 50 | It had dropped tens of thousands of datagrams with no fault, on starved cores. It now drops a quarter to a half as many |
| A write that blocks while nothing is read is a stall too | A last answer could end the wait just as a write blocked, and one run in six with no lanes stalled for 10 s. Then none of eight |
| A new path moves all of a peer's tunnels, and a dial races up to four connections | Not timed alone. The first follows from a run in which the primary moved 2.7 s after a spare |
| `Relocate` dials a silent host that has TCP addresses | When UDP dies under a direct pair, traffic resumes in 1.8–2.5 s, not 6.5 |

[On starved cores it can still take over 3 s](bugs/tcp-carrier-on-starved-cores.md). A limit of 0.4 s was considered and not tried: a relay that pauses for that long would have all its hosts make new TLS connections at once.

## Result

[The figures](../docs/performance.md#with-no-tun-device-or-no-udp) have TCP at 52% of the UDP relay unshaped, and 58% at 40 ms. The worst run of one beside the best of the other gives 41% and 54%. The first reply comes 0.35 to 0.67 s after a start.
Uploads were timed once, on an earlier build: 44% unshaped, which misses the target, and 53% at 40 ms. Calls beside the bulk took 42 to 64 ms on a path of 40, as by UDP. The cores lost under 0.1% to the hypervisor.

## Not done

- The outer connections have the system's congestion control. With CUBIC and 0.1% loss they carry a fifth of what UDP does, and repair cannot help.
- The simulation has no TCP carrier, and the recorded chaos no such hosts. Its tests are on real daemons.
- No real web proxy or load balancer was run. The test's proxy is a few lines of Go.
