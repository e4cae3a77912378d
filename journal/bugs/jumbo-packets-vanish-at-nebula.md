# Long packets to a Nebula vanished

**Found by** a tester, a model: `field-jumbo-packets-vanish-at-nebula`.

## Longer than Nebula reads

**How it showed.** With `tun.mtu: 9000` direct, or the manual's 8940 relayed, no ping of 20,000 bytes was answered, and `status` had no problem to report. TCP was spared by the peer's MSS.

**Cause.** Nebula reads 9,001 bytes of a datagram. That leaves 8,969 for a packet, and 8,937 in a relay's frame. The rest is cut off, and the tag fails.

| Option | For | Against | Kept |
|---|---|---|---|
| Lower every MTU to 8,937, as Nebula 1.12 does | Three lines, and loses nothing | Laneway pairs lose the MTU that they were given, which on some networks is 60,000 | No, not built |
| Answer every such packet with "too big" | No fragmenting | The first datagram without DF is lost, again every ten minutes | No, not built |
| Do as a router does: fragment IPv4 that has no DF, and answer the rest with "too big" | It is for each peer, and follows a move to a relay | One packet with DF is dropped, as `too_long`, before its sender knows | Yes |

The fragments are made as the packet is sealed, after the firewall has judged it whole. Two Laneways behind a Nebula relay slice to 8,937 from the start, where they had to lose packets to find that.

## Still lost after a path had been narrow

**How it showed.** Three kinds of narrow spell were tried, of 3 s each, with 20 long pings before and after.

| The spell | Answered after it: Laneway | Nebula 1.11.1 |
|---|---|---|
| Long packets are dropped in silence | 20 | 20 |
| A router sends "too big" | 20 | 20 |
| The same, on a network that drops fragments | 0 | 0 |

**Wrong guesses.** That the monitor's back-off, or a segmented send beyond the learnt MTU, kept them lost. The first two rows rule both out.

**Cause.** Linux keeps the MTU that it has learnt for ten minutes, and fragments to it. It fragments our long probes too, so no search could see that the path was wide again.

**Fix.** A path may be `Whole`: its datagrams leave by the socket that ignores the learnt MTU, as a lane's do. Once a search for a wider path has failed, the next ones try every other port so.
The move is then like any other, and keeps order though the socket changes. If that path turns narrow, a search finds the fragments again.

**Rejected.** Ignoring the learnt MTU always, or on fixed ports. Many networks rely on the fragments, and a Nebula that sends no recv_errors answers no long probe.

**Left.** A Nebula's frames on our hop to a Laneway relay still follow the kernel's MTU, as they do between Nebulas.

**Tests.** `TestPacketsLongerThanNebulaReadsArrive` and `TestLongPacketsReachNebulaAgainWhereFragmentsAreDropped` (e2e), and those of `packet/fragment.go`.
