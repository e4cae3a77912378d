# One transmit ring for each forwarded flow

## The problem

A write to the device runs the kernel's receive path, so writes in order are delivered in order to a local socket. A forwarded packet still has a transmit ring to pass, and
[two rings pass each other](bugs/gateway-reorders-across-rings.md). `netdev_pick_tx` asks XPS first, which goes by the writing CPU, and then `skb_tx_hash`, which goes by the device's queue.
The drivers of most server and cloud cards turn XPS on, so curing only the second would have helped few real gateways.

## Options

| Option | Verdict |
|---|---|
| Write each flow through the queue of its 5-tuple | A later fragment has no ports. Does nothing under XPS |
| Write through the queue of the two addresses | Kept, for all writes. By itself it fails the test with XPS |
| RPS on the device | The unit may not write to `/sys`, nor may most containers. Its backlog drops after 1,000 packets |
| Move the worker to the flow's CPU for each write | All workers of one pair would then decrypt on one CPU. Not built |
| Hand each write to a fixed thread, and wait | Two wake-ups for each small packet. Not built |
| **Copy the write to a forwarder, which stays on one CPU** | Kept |

There are up to four forwarders. One has a goroutine only while packets wait, so a host that is no gateway pays nothing. Workers wait once a megabyte is queued, so nothing is dropped.
An upgrade drains them before it hands over, and the successor picks the same queues and CPUs.

## Cost

One more copy of each forwarded packet, and a change of CPU at the start of each burst. What one pair of addresses sends through a gateway is forwarded by one core.

Three runs of 5 s in turn, on 32 idle EPYC vCPUs, with Go's cipher. The new build is 371ef0e9, which also has gains from before this fix.

| Median (range) | 74acca17 | With forwarders |
|---|---|---|
| `gateway`, toward one machine behind it, Gbit/s | 31.5 (29.5–32.1) | **16.4 (15.7–16.6)** |
| `gateway`, from that machine | 34.8 (33.6–35.3) | 30.2 (29.3–30.4) |
| `gateway-flows`, connections a second | 3,723 (3,671–4,062) | 5,726 (4,937–5,779) |

In the lab the forwarder also runs the receiving machine's TCP, as the LAN is a veth. Hashing the ports too would spread one pair's transfers, but a flow's fragments would then need a table.

A forwarder cannot leave a core that another program keeps busy. A tester, a model, measured a 90th percentile of 8 ms there, against 0.6 (`v3-busy-core-stalls-gateway`).

## Flows that a NAT sends on

A packet for the host's own address went straight to the device. But DNAT may send it on, as may the answer to a container's masqueraded call. A tester, a model, saw 9 to 16% of such a flow out of order (`reports-dnat-reorders-across-rings`).

| Option | Verdict |
|---|---|
| Use the forwarders for everything on a host that forwards | Docker turns forwarding on, so most render hosts would pay the cost above for all their traffic |
| Do so only if there are NAT rules | Docker adds those too |
| Take a local socket as proof that a flow stays | `docker-proxy` and `kube-proxy` hold the very ports that are sent on. Not built |
| **Ask conntrack about each flow** | Kept (`pump/fates.go`) |

A host that does not forward pays one atomic load for each write. One that does pays a parse and a lookup, and a question for each flow every 10 s. A SYN goes straight in, as nothing can follow it until it has arrived.
Any other first packet has no entry yet, so it takes the forwarder. The second waits until that is written, and asks. With conntrack not loaded there is no NAT, and no question. Protocols that cannot be looked up, such as GRE and IP in IP, take the forwarder.

Four local transfers of 3 s showed no cost, though only a large one could have shown. These are three runs in turn, on four cores of a very busy VM. The script's flow had 0 of 12,000 out of order.

| The receiver | Before, Gbit/s | After | Before, Gbit for a core-second | After |
|---|---|---|---|---|
| Does not forward | 6.6, 8.5, 9.4 | 6.0, 8.0, 10.2 | 3.1, 3.6, 3.3 | 3.2, 3.2, 3.6 |
| Forwards, with a DNAT rule | 6.3, 8.0, 7.7 | 7.8, 9.9, 7.0 | 3.7, 3.0, 3.0 | 3.3, 3.5, 2.9 |

## A move to other cores

A forwarder saved its thread's affinity and put it back, and so undid `taskset -a` in 5 moves of 8. The sockets' change of ring did the same. Both now go through `affinity`, which takes the main thread's mask as the process's, and never pins that thread.

## What is left

A packet for the host's own address that is sent on with no conntrack entry, out of a VXLAN or by Cilium's eBPF, keeps its queue but not its CPU. With XPS it can still change ring.
