# Windows and repair for transfers inside UDP

## The problem

On 8 × 50 Mbit/s at 40 ms with 0.5% loss, eight TCP transfers got 267 to 300 Mbit/s. The same in VXLAN got 33 to 35, and eight of QUIC 42 to 48, because only TCP began a stream.
Beside that, a UDP flow that overran its path was blamed on the path. Its lane moved several times a second, trampled the transfers, and raised the calls' p99 to over 100 ms.

## Which flows

| Option | For | Against |
|---|---|---|
| Every heavy UDP flow | One condition | A desktop's video is heavy too. Each loss would hold its later frames up for a round trip, and it would wait for a window |
| A list of ports | Exact | Needs set-up, and QUIC and VXLAN run on many |
| **Flows that carry a transport which repairs its own losses** | To those, late is no worse than lost. No set-up | Encrypted tunnels such as WireGuard, and other bulk protocols, get nothing |

`packet.Carried` knows TCP inside VXLAN or Geneve by its headers, and QUIC by a handshake's version. If that was missed, 160 first bytes in a row must look like protected short headers.
QUIC may carry a desktop, and VXLAN on fixed ports anything, so these streams have a deadline. One that has not advanced for 50 ms and three round trips is given up, and the flow goes on in a new one.
A stream's records could always hold any packet, so the wire and the receiver are unchanged.

## Results

Real daemons on four cores of a busy VM, in Mbit/s of 365. Each figure is one run.

| | VXLAN | QUIC |
|---|---|---|
| Before | 33 to 35 | 42 to 48 |
| Streams, with QUIC known by its short headers | 272, 336 | 175, 214 |
| QUIC known by its handshake too | | 176, 215, 202, 297 |
| No ECN mark for QUIC until the path is saturated | | 283, 306, 278, 256 |
| As it landed, in runs of 6 s where the row above had 8 | 304, 246, 327 | 251, 248, 224 |

**Wrong guess.** That QUIC was cut by a loss before it was recognised. It uses ECN, and the sender's queue marked it while the window was still growing, as it would TCP. quic-go's Reno then regains one packet in a round trip.

## A flow that overruns its path

`simbench rough/overrun` has seven transfers and calls beside a flow of twice one path's rate. Medians of 4 seeds:

| | % of the ideal | Moves | Calls' p90, ms |
|---|---|---|---|
| Before, with no calls | 65 | 122 | |
| A lane with no window, whose path has a queue, is not moved for loss | 76 | 41 | 29 |
| Nor for its long probes, which a full queue drops first | 101 | 7 | 15 |

On real daemons the transfers got 160 and 160 Mbit/s of 160, against 149 and 133, and the calls' p99 was 32 and 124 ms, against 122 and 103. The run with 124 was not traced.

**Neither was kept.** They take `RTT.Queued` for proof of the flow's own queue, and jitter or a longer route gives that too. Slow flows then stayed on lossy paths in 43 faults of 60, and narrow paths were not left.
They are `experiments/windows/excuse-own-overrun.patch`. The proof must come from the flow's rate: it is an overrun only if what arrives stays level while what is sent varies, or if a move has changed nothing.

### It gets a window

**The wrong guess** in both was that the overrun has to be proved. Proof is needed only to excuse the path. To give the flow a window is safe on the same weak sign, loss beside a queue: a faulty path is still left, and the flow has lost packets already.
So a heavy UDP flow on such a lane begins a stream, whatever it carries. The window ends the loss on the path, and with it the moves. The excess is dropped at the sender once it has waited 50 ms for a full path, where TCP's may wait 200 ms and two round trips.

| | % of the ideal | Moves | Calls |
|---|---|---|---|
| Simulation, before (4 seeds) | 65 | 118 | p90 160 ms |
| With the window (16 seeds, of which 8 had no 50 ms bound) | 100.5 in each | 10 to 12 in the median | p90 14 to 15 ms |
| Real daemons, e3a2b90a | 148, 146, 145 Mbit/s of 160 | 30, 24, 28 | p99 181, 135, 198 ms |
| In turn with that, with the window | 160, 160, 160 | 4, 12, 7 | p99 24, 31, 26 ms |

The real runs had four cores of a busy VM, at raised priority, with no time stolen. The UDP flow itself got 19 to 23 Mbit/s, against 22, and none out of order.
**That sign was not safe after all.** A steady 4 Mbit/s in the night's crowd then lost 74 to 81%, as it was dealt one host's share. Beside 24 CUBIC transfers on each of two paths of 10 Mbit/s it lost 62 to 90% in the simulation, as its window yielded to them.
So the rule now holds only outside a crowd, and while another of the tunnel's lanes carries a transfer with no queue and little loss. The simulated results above are unchanged by that.
Beside those 24 it now loses 25%, exactly as with the rule off. With no tunnel it lost 8 to 10%, **but that gap is chance.** A steady flow falls into step with a simulated drop-tail queue, and a few bytes change its loss threefold. These are the percentages lost, on six seeds each, at the same 4 Mbit/s:

| Payload, bytes | No tunnel | No tunnel, with 60 bytes more | Laneway |
|---|---|---|---|
| 1,000 | 21–27 | 14–17 | 20–21 |
| 1,200 | 16–34 | 19–22 | 20–25 |
| 1,260 | 19–21 | 32–36 | 8–21 |

Laneway's probes did add 8 to 14% to the flow's bytes, as it searched for a path that loses less. Real links were not tried.

**Nor is it safe where flows only share a path.** `udp-2mpps` has 16 flows, of which a path carries six. While lanes are still parting some overflow, and those flows got windows, which they kept. So the rule now also needs each calm lane to carry less than one of the lane's flows does.
This is the % lost after the first second, in turn, on a VM of 32 vCPUs that ran nothing else, where 3 to 21% of the lab's packets were overdue:

| | Six seeds |
|---|---|
| The rule as it was | 0, 0.8, 0.8, 5.0, 0.9, 6.1 |
| **Only if no calm lane carries as much** | 0.9, 0, 0.1, 0, 0, 1.4 |
| No such rule | 0, 0, 0.6, 0.3, 0, 0 |

e3a2b90a lost none in three other runs. The new rule still gave some flow a window in two of the six. On 24 seeds `rough/overrun` is unchanged. `udp`, whose flows each take 80% of a path, loses 0.3% in the median against 0.5, but 2.8% at worst against 1.1.

Flows of datagrams under 1,200 bytes still get no window. The stream lasts as long as the flow is heavy, even if it slows to fit its path.

## What QUIC still loses

Eight QUIC transfers got 126 to 302 Mbit/s of 365 in seven more runs of 8 or 10 s, on a VM with a load of about 100. The target is 75%, and three runs met it.
In three of them each connection was recorded. Some have 40 to 44 Mbit/s, which is their whole path. Others have 15 to 17, or about 30, and the sum rises by about one packet for each of those in a round trip. The daemons dropped nothing.
With no loss on the paths, one to four of the eight were slow in the same way. So the likely cause is that quic-go leaves slow start at a delay of 5 ms, which one repair or one late wake-up gives, and its Reno then needs over 10 s. That was not confirmed inside quic-go.

### The delay was the base's queue

Several TCP connections that begin together on a long path turn heavy at their first full segment, and so take lanes before their first flights collide. That needed a SYN. Eight QUIC connections sent their first 24 KiB on the base, together.
Now a transfer inside UDP counts as a new connection too. Real daemons on four busy vCPUs, with up to 5% stolen, in Mbit/s of 365:

| | QUIC |
|---|---|
| Before, in turn with the next row | 207, 216, 177, 258, 157, 249 |
| As a new connection, and [repaired from its first datagram](first-flight.md) | 265, 329, 349, 336, 302 |
| As a new connection only | 352, 284, 298 |

TCP in VXLAN had 310, 309 and 305 before the change.
