# Rented hosts in the chaos, and timed

All ran on four vCPUs of a VM whose other cores were busy. The hypervisor took 0 to 10%. The checks were made by a model, the one that wrote the fixes.

## The chaos

```sh
lanelab chaos --rented --hosts 3 --path-mbit 20 --no-control --round-trip 0 --duration 70s
```

That is a relay with two links, a Laneway, a Nebula, and a host each with no UDP, no TUN device, and neither. The outer TCP had the machine's BBR.
With the control fleet beside it the lab delivered 25% of its packets late, so a wait after an outage was allowed a minute. The longest in the last four runs was 7.9 s with Nebula, and 2.4 s between Laneways.

| Build | Seed | Faults | Late | Breaches of promise 4 | Longest wait between Laneways: UDP, TCP |
|---|---|---|---|---|---|
| Before, on plain links | 148482605 | No outages | 4% | 218 | 4.0, 5.4 s |
| Dials race across addresses, runs go again, 0.4 s | The same | The same | 11% | 16 | 4.5, 14.2 s |
| A lag ends a connection | 281508667 | No outages | 0 | 0 | 1.9, 1.7 s |
| The same | 502605733 | All | 9% | 3 | 2.0, 2.5 s |
| Only if the kernel blames the path | 52824747 | All | 17% | 4 | 1.9, 5.6 s |
| The same | 722977520 | Paths, hosts | 10% | 4, each with Nebula | 1.4, 2.0 s |
| The same, on plain links | 81956191 | Paths, hosts | 4% | 4 | 1.5, 7.2 s |
| The same | 493841731 | No outages | 3% | 27 | 2.9, 3.7 s |
| Resets, and unread bytes in place of the time of the last data | The same | The same | 3% | 19 | 2.0, 2.2 s |
| **Loss moves the base** | The same | The same | 0 | **0** | 1.4, 2.0 s |
| The same | 911932519 | All | 0 | **0** | 1.5, 1.9 s |
| The same | 621241568 | Paths, hosts | 0 | **0** | 2.4, 1.4 s |
| The same | 871024710 | All | 1% | **148** | 6.9, 8.6 s |

The late share fell in the last runs as the machine grew quieter, so not all of the gain is the code's. [The carrier's entry](../tcp-carrier.md#what-the-chaos-changed) has each change.
Most of the last run's breaches are [one limit that is still open](../bugs/tcp-carrier-on-starved-cores.md#a-relays-first-link). A few came later in it, and were not traced.

The first run also delivered [a corrupt datagram](../userspace.md#a-wrong-datagram). Promises 1 and 3 held in every later one, and promise 5 in each since the run waits 30 s before it closes the tunnels. gVisor reports missing fragments that late, which woke them.

**Not explained: two breaches of promise 2,** in about 5 million datagrams, both before the last two builds.

| Run | What | Known |
|---|---|---|
| 52824747 | One datagram from the host with neither passed the one before it, on the way to a Laneway | No tunnel changed then. The guess was loopback, which a mapped port crosses. But 469,544 datagrams on a bare loopback, beside another run, were all in order |
| 722977520 | Two from Nebula to the host with no TUN device | They came 1.05 s after a new tunnel, and the checker excuses 1 s. The routes changed then too |

The one run with a control also had 24 datagrams out of order from a restarted Nebula, 1.2 s after its start. That was taken for its backlog, which the checker did not yet excuse for a pair that stays relayed. It now takes any relayed reply to that Nebula for a rented host's own.

## As a user

`experiments/rented/as-a-user` follows the manual as `nobody`, in a namespace that lets out only TCP to tinyproxy. Each copy is 200 MB, and is compared. It ran twice, and these are the second run's seconds. The first answer came 0.8 s after `laneway run`, with the join.

| With | curl | rclone | rsync over ssh | Called back | All four at 30 MB/s, as their relay is killed |
|---|---|---|---|---|---|
| Laneway | 1.3 | 1.3 | 2.3 | 1.0 | 7.6, where they need 6.7 |
| Nebula 1.11.1 | 1.9 | 2.4 | 3.6 | 4.0 | 23.6. [Nebula is slow to leave a crashed relay](../bugs/relayed-nebula-is-stranded.md) |

## Each interface

`experiments/rented` made three runs in turn, to a server with a TUN device. These are medians and ranges. No connection failed, and no byte was wrong.

| | Connections of 1 kB a second, by 16 workers | 1,000 of 256 kB at once, s | 32 MB over 80 ms with 0.1% loss, s | UDP echoes a second, 256 in flight |
|---|---|---|---|---|
| A TUN device | 7,562 (5,178–8,124) | 0.68 (0.59–0.91) | 3.6 (3.2–3.6) | 89,990 (82,400–108,600) |
| SOCKS5 | 3,544 (3,507–4,171) | 1.04 (0.71–1.19) | 2.8 (2.8–3.5) | 39,670 (34,660–41,090) |
| HTTP `CONNECT` | 3,656 (3,077–4,145) | 1.01 (0.72–1.30) | 3.3 (2.8–3.5) | |
| `forward` | 3,864 (3,153–5,230) | 0.79 (0.76–1.32) | 3.0 (2.7–3.7) | 41,230 (41,020–42,250) |
| `expose` | 4,337 (2,296–4,747) | 0.85 (0.84–0.85) | 2.7 (2.6–4.3) | |
| `nc`, a process for each | 387 (373–393) | 4.6 (2.9–4.7) | 2.8 (2.7–2.8) | |

The worst gap was [the memory of many uploads](../userspace.md#a-thousand-uploads).

100 hosts behind one relay each moved 2 MB at once, on a round trip of 40 ms. The 102 daemons shared the four cores, so this measures CPU.

| | Downloads, s | Uploads, s | From their start until all had an answer, s |
|---|---|---|---|
| TUN devices and UDP | 3.1 (2.2–3.1) | 6.6 (6.4–7.1) | 1.1–2.1 |
| Neither | 8.3 (5.9–10.3) | 8.8 (8.2–10.9) | 1.6–2.0 |

## Tailscale

[The manual's figures](../../docs/performance.md#with-no-tun-device-or-no-udp) had Tailscale 1.102.5 in turn, with its own test control server and DERP inside the lab (`experiments/rented/tailscale_control.go`), no netfilter, and defaults otherwise.
It was built from its Go module, with the tags `ts_omit_` `cloud`, `aws`, `logtail`, `netlog`, `portmapper`, `debugportmapper`, `captiveportal`, `clientupdate`, `dns`, `identityfederation`, `resolved` and `networkmanager`. Its time to the first byte includes `tailscale up`, where our host had its certificate.
