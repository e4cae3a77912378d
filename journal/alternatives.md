# Per-lane sessions and their alternatives

## The problem

A tunnel that uses paths 0 to 40 ms apart at 2 Mpps has 80,000 datagrams in flight between its quickest and slowest path. Something
must tell them from replays, and keep each flow in order. There are three families.

| Design | Published use | Known cost |
|---|---|---|
| One session and one replay window over all paths | [Nebula PR 768](https://github.com/slackhq/nebula/pull/768) varies the source port under one key. The window is 1,024 through 1.11.1, and 8,192 on master | The window must cover the skew, and all cores share it |
| Spray packets, and resequence at the receiver | Multipath TCP, [AWS's SRD](https://blog.ipspace.net/2022/12/quick-look-aws-srd.html), glorytun | A buffer, and the slowest path's delay. SRD is confined to one zone |
| Replay state for each path, with flows pinned | [RFC 9611](https://www.rfc-editor.org/info/rfc9611)'s per-CPU SAs, Multipath QUIC's number spaces, [IPsec's anti-replay subspaces](https://datatracker.ietf.org/doc/draft-ponchon-ipsecme-anti-replay-subspaces/), Nebula PR 1813 | One flow gets one path. A move needs care, and separate sessions need handshakes |

## The experiment

`sudo go run ./experiments/alternatives` builds each on the same skeleton: 8 sending and 8 receiving threads, real sockets, AES-GCM,
16 flows of 64-byte payloads, and the lab's 8 paths with one-way delays spread evenly from 0 to 40 ms. Datagrams go as super-packets
of 16, since the lab's delayed paths carry only 1 Mpps otherwise. There is no TUN device or firewall, and no flow ever moves.

These are two runs of 2 s on an idle 32-vCPU VM. Every design sent 2.00 Mpps and the network lost none, so each refusal is false.
CPU is the threads' user and system time for each datagram. "Held" runs from the socket read to delivery.

| Design | False drops | Reordered | Held, p50 / p99 | Memory | CPU, send + receive | Wait for the lock |
|---|---|---|---|---|---|---|
| **A session for each lane** | 0 | 0 | 0.02 / 0.15 ms | 8 KiB | 776–850 + 563–594 ns | 0 |
| Shared window of 1,024 | **87.5%** | 0 | 0.03 / 0.19 ms | 0.1 KiB | 858–911 + 591–652 ns | 18 ns |
| Shared window of 8,192 | **87.3%** | 0 | 0.02 / 0.17 ms | 1 KiB | 859–922 + 595–598 ns | 14–18 ns |
| Shared window of 131,072 | 0 | 0 | 0.03 / 0.25 ms | 16 KiB | 875–912 + 631–643 ns | 29–51 ns |
| The same, locked once a batch | 0 | 0 | 0.02 / 0.17 ms | 16 KiB | 815–841 + 567–570 ns | 20–27 ns |
| Spraying, no buffer | 0 | **87.5%** | 0.01 / 0.35 ms | 16 KiB | 1,174–1,199 + 836–852 ns | 133 ns |
| Spraying, reorder buffer | 0 | 0 | **20 / 41 ms** | **3.6–3.9 MiB** | 1,167–1,258 + 882–930 ns | 485–665 ns |

Locks were found taken 0.1% of the time when held for one datagram, 4% when held for a batch, 7% when spraying, and 14–16% with the buffer.

Single runs under other conditions:

| Conditions | Result |
|---|---|
| 2 ms of skew | The window of 1,024 falsely drops 74%, and that of 8,192 drops 4.4% |
| No skew at all | They drop 0.9% and 2.3%. A thread that is off its core for a few milliseconds is skew enough |
| 40 ms, 0.1% loss | Lanes are unchanged. With spraying nearly every packet waits behind some gap: the median delay is the buffer's whole 50 ms, and it holds 7.4 MiB |
| The buffer's patience, which is the skew plus 10 ms | It gave up on 1.2% that came later in the run with loss, and on 1.0% and 2.8% with 2 ms and no skew. We did not find what delayed them |

## What we learnt

- **Nebula's windows keep only the quickest path.** Seven eighths is everything else. The second path is 5.7 ms behind, already more than
  8,192 datagrams, so master's larger window buys nothing here.
- **A wide shared window works, and we had guessed wrong about its cost.** We expected the cores to fight over it. At 2 Mpps it costs about
  10% more CPU than lanes when locked for each datagram, and nothing measurable when locked for each batch. It is the simplest answer
  to replay alone.
- **Spraying gives every packet the slowest path's delay** (a median of 40.5 ms, against 18–23 ms), for half as much CPU again. Full-size
  packets would make its buffer about 18 times larger. It is the only design in which one flow can exceed one path.

## Why lanes

The wide window's size is rate × skew, so it is a guess that a faster host or a slower path breaks, silently. Its gaps also say nothing
about any one path. A lane's window needs no such guess, and its sequence gives that path's loss and its own reordering, which failover
and the path search depend on. Lanes pay for this with handshakes, and with markers when a flow moves; a shared window with pinned
flows would need the markers too.

## The real daemon at 2 Mpps

The first `skew-2mpps` case flattered us. Its paths had no rate limit, so the search moved lanes toward the quickest and the skew often shrank
below 20 ms within 2 s. Now each path has room for two of the 16 flows, so all eight are needed, and `-v` prints the delay under each
loaded lane. The old case remains as `skew-moves`.

In three trials of 6 s the loaded paths were 40 ms apart (the median over each trial), with **no replay drop, no late drop and no
reordering**. Of 2.0 Mpps offered, 1.65–1.77 arrived. In the runs we looked into, the rest overflowed paths that two lanes shared:
the search took 1.5 to 2 s to find all eight, and then sometimes moved a loaded lane to a quicker path that was already full.

**Moves by choice were dropping packets.** `skew-moves` showed 207 to 59,385 late drops in six trials of six. Logging each refusal showed
that no path had reordered and no wait was short: full waits of 256 ms were running out. All 16 flows start on the base, and leave it
together. At each flow's marker, the base's thread delivered everything that the flow had sent on its new lane meanwhile, which took tens
of milliseconds. The other flows' markers sat in its socket while their own backlogs grew, and timed out.

Leaving a long backlog to the new lane's thread cleared four trials of six on an overloaded machine. Restarting the wait whenever the old
leg delivers was then added, and with both, six trials of six on the idle machine had no late drop.
