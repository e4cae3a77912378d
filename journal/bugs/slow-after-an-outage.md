# Partly open: a flow can wait over 3 s after a host's outage has ended

> **Open: flows take over 3 s to resume.** After an outage TCP waits out its own timeouts if its host runs Nebula or had no daemon, or if its reader's runs Nebula and had shut the window. Bulk transfers resume at once after an outage of 10 s or more, but Linux can then stall one again for as long.

**Found by** earlier chaos runs ([the fourth closing check](../checks/closing-check-4.md)): TCP waited up to 4.5 s between Laneway hosts and 9.4 s with Nebula, and UDP 0.6 and 1.3 s. CI allowed 60 s and said nothing.

**Cause.** TCP doubles its timeout during the outage, and the next retry can be as far off as the outage was long. A fleet of Nebulas alone waited up to 12.5 s.

**Fixed, toward Nebula.** A Laneway sender repeats the last retry as the outage ends. But an outage of over 5 s usually ends with a new tunnel, and toward Nebula the retry was then left behind with the old one.
It now goes by the new tunnel's path, in the moment before the old one is closed. After a cut of 7.5 s, a transfer to a real Nebula (1.6.1, 1.9.5 and 1.11.1) waited 6.2 to 6.7 s more in 6 runs of 6.
With the two later ones it now waited at most 0.8 s, in the 6 runs that ended with a new tunnel.

**What is left.**

| Sender | Wait | Why |
|---|---|---|
| Nebula | 6 s after a cut of 7 s | We never saw its retry. Its kernel has had all our acknowledgements, so only a made-up or doubled packet could wake it |
| A host whose own daemon was down | By reading, the same | Nobody saw its retries, or answered them |

Any other Laneway sender is [fixed](#the-latest-retry-is-withheld), unless that one retry is lost too. If [its window was shut](shut-window-waits-out-an-outage.md), that takes a Laneway at the reader's end, and an outage of both directions.

A path that dies just after Nebula's pause (K24) is [another bug](pause-passes-for-a-round-trip.md).

**Tests.** `TestTransferToNebulaResumesInTimeAfterAnOutage` holds the fix. `TestTransferFromNebulaResumesInTimeAfterAnOutage` is an expected failure.
`TestPromisesHoldInChaos` reports each such wait as an expected failure. UDP between Laneway hosts fails it after 15 s, and any flow after 60 s.

## A pause becomes a round trip

In [the recorder's seed 422862](../checks/closing-check-5.md#again-after-3f0685a1), two transfers from a Laneway to a Nebula in a NAT never ended. The run kept every inner packet, and `ss -ti` at its end.

| Time, s | What the record shows |
|---|---|
| 56.2 | The sender's daemon is paused. Acknowledgements wait in its socket |
| 74.3 | It wakes and delivers them, so TCP measures a round trip of 18 s |
| 74.8 to 75.0 | TCP resends what was lost. Short segments arrive and the retries do not. Four paths are dead then, and two more drop long packets |
| 76.9 | A new tunnel is up, and others follow at the swap |
| 90.0, 105.1 | Both connections' keepalives cross both ways, in 13 ms at most. Neither kernel has sent anything else since 75.0 |
| 116.7 | The run ends. The two have smoothed round trips of 10.2 and 16.0 s, timeouts of 50.9 and 55.9 s with no back-off, and 9 and 14 s left on their timers |

So the tunnel dropped nothing that was offered after 75.0 s, and the run ended before TCP's first retry. A scratch script then did the same to a sender on real daemons: a pause of 18 s, and then the loss of its long packets. Each ran once, to a Nebula 1.10.3.

| Sender | Long packets are lost for | TCP's timeout | It resumed, after the pause |
|---|---|---|---|
| Laneway | No time | 0.2 s | At once |
| Laneway | 2.7 s | 20 s | 2.9 s |
| Laneway | 5 s | 20 s | 23.5 s |
| Laneway, with `net.ipv4.tcp_rto_max_ms=3000` | 5 s | 3 s | 6.6 s |
| Nebula | 2.7 s; 5 s | 48 s | 49 s; 50 s |

Nothing was changed. To drop what has waited through a pause would add losses, and [a partition teaches TCP the same](../long-timeouts.md#wrong-guesses).

## A retry that lives until the next

A tail that followed a silence was kept for twice that silence, up to 30 s. `TestTransferResumesInTimeAfterALongerOutage` then passed toward a Nebula, but between Laneways it still stalled for 5.2 s, which was not traced.
It was not kept: it helps only while the tunnel lasts, which is about 10 s, and the round trip that it teaches TCP was not measured. A longer outage also needs the gate to keep a retry, and the dial to go on.

## Fixed: the timeout no longer grows

This was released, and then [replaced](#the-latest-retry-is-withheld).

A Laneway sender still waited 4.6 s after a cut of 9.5 s, as a retry that is over 2.5 s old [would teach TCP that round trip](../full-queues.md#left). Nebula 1.6.1 also refused the retry of a replaced tunnel.

**The wrong guess** in every attempt above was that an old retry has to be kept. One that has been sealed may have arrived, so it cannot go again on a new tunnel, and any that waits teaches a long round trip.

**Fix** (`plane/outage.go`). Linux undoes one doubling of its timeout for each ICMP "unreachable" that quotes its retry (RFC 6069). While a peer has no tunnel, or its tunnel is being tested for a symptom,
a segment that repeats the last one after a second or more draws enough of those to keep the timeout under 2 s. The retry itself goes on as before. So the first error comes about 3 s into an outage, and fresh retries keep the call for a new tunnel going.
[An earlier note](../long-timeouts.md#chasing-the-tail) rejected such ICMP because it "reaches applications as an error". On an open connection it does so with `IP_RECVERR`, and, as a tester showed later, to a program that reads `SO_ERROR` while it waits. The tester knew of none that does either, and a router's ICMP does the same, so the fix stays. It would end one that is opening, so a SYN draws none.

**Cost.** A connection to a dead host retries every 1 to 2 s for the quarter of an hour that it lives, and the host is called for as long. It then ends with `EHOSTUNREACH` in place of `ETIMEDOUT`, as on a LAN.
Each outbound packet costs one more atomic load. A sender behind a gateway gains only if it has RFC 6069.

**Tests.** `TestTransferResumesInTimeAfterALongerOutage` waited for a retry to be 2.6 s old, which none now is. It cuts for 9 s to 6 minutes instead. `TestTransferResumesInTimeAfterAnOutageOfOneDirection` and
a test of the errors were new. The simulated TCP had to be taught the rule, so another checked it on the real kernel, over IPv4 and IPv6.

**A gap in that fix,** found by a tester (a model): `t-core-idle-rate-cap-brings-back-tcp-stalls`. Under any rate cap, even an idle one, TCP still waited 4 s. Every packet then joins the cap's queue before the check, and skips it on its return as one that has waited.
The check now also comes as a packet joins. `TestTransferUnderARateCapResumesInTimeAfterAnOutage` failed 57 runs of 200 before.

## An upgrade during the outage

**Found by** a tester, which is a model: `t-core-upgrade-in-an-outage-delays-tcp`. A sender that was upgraded 2 to 3 s into a cut of 9.5 s left TCP waiting 4.3 s after it, in 5 runs of 5.

**Cause.** The successor knew neither the last retry nor that the peer was silent. So the first retry that it saw drew no error, and the timeout stayed doubled. Both had been marked as disposable.

**Fix.** Both are handed over, and the successor goes on testing such a tunnel.

**Test.** `TestTransferResumesInTimeAfterUpgradesInAnOutage`. Without the fix, the simulation shows the wait only toward a Nebula.

## The latest retry is withheld

**Problem.** The made-up ICMP was a wrong answer. In an outage of 5 s, a socket with `IP_RECVERR`, and one whose program read `SO_ERROR`, both failed with `EHOSTUNREACH`. Under Nebula they survive.
In `tcp_v4_err`, the two codes that undo a doubling both set the socket's soft error, and only an acknowledgement clears that. So no form of the message is safe.

| Option | Verdict |
|---|---|
| Delete the ICMP, with nothing in its place | The waits of 4.6 s and more come back |
| Send it only as the outage ends, or spare sockets that `sock_diag` shows to have `IP_RECVERR` | Not built. Nothing tells which programs read `SO_ERROR` |
| `net.ipv4.tcp_rto_max_ms` | Not built. It needs Linux 6.15, changes every connection of the host, and shortens their lives |
| Refuse retries in the device, by an eBPF filter. By reading, TCP takes `NET_XMIT_DROP` for local congestion, and tries again each 0.5 s with no back-off and no error | Not built, though it alone would teach TCP nothing. It misses containers, gateways and a device with a shaper, and the daemon would no longer see that the connection lives |
| Withhold the retry, and advance its timestamp as it leaves | Not built: the tunnel is to be transparent |
| Withhold the retry, unchanged | **Kept** |

**Fix** (`plane/outage.go`, `plane/withheld.go`). A retry that comes a second or more after the last, to a peer that is out of reach, waits unsealed, as a window update does. A later one takes its place. The peer is tested or called meanwhile,
and the retry leaves once, on whichever tunnel then works. It is handed over at an upgrade. So the "wrong guess" above was half right: a retry can be kept, if it was never sealed.

**Cost.** Its acknowledgement teaches TCP a round trip as long as the wait, which is at most TCP's own timeout at that moment. A further loss in the next few dozen packets is repaired by their tails, or else costs about what Nebula's wait would have.
**Gain, beside the error.** It works for any TCP, with RFC 6069 or not. A connection to a dead host backs off again, and ends with `ETIMEDOUT`.

**What failed first.** The waiting retry was looked at every 100 ms. After a cut of 10 s it left 57 ms behind the peer's answer to a test, the peer's own patience ran out in between, and TCP waited 7 s. An answer now has it looked at at once. That race is still one round trip wide.

**Tests.** The simulation's tests of outages are unchanged, and its TCP has lost RFC 6069. `TestWatchfulSocketsResumeInTimeAfterAnOutage` replaces the test of the kernel's timeout, and `TestOnlyALateRetryToASuspectPeerWaitsForIt` the test of the errors.

### Bulk transfers stall a second time, with either cure

32 transfers ran over eight paths of 20 Mbit/s on the real kernel, through cuts of 11 to 27 s. The table has the longest stall of any in the 14 s after the cut, in seconds, with one run for each length. The VM was busy.

| Cut, s | 11 | 13 | 16 | 20 | 25 | 27 |
|---|---|---|---|---|---|---|
| CUBIC, with the ICMP | 0.7 | 1.0 | 1.6 | 2.9 | 1.3 | 1.3 |
| CUBIC, withheld | 0.6 | 0.6 | **10.1** | 1.5 | 1.0 | 1.6 |
| BBR, with the ICMP | 3.4 | 13.8 | 13.7 | 13.8 | 6.8 | 7.6 |
| BBR, withheld | 0.4 | 3.7 | 14.1 | 6.0 | 7.4 | 7.5 |

**Wrong guess:** that only the withheld retry teaches a long round trip. The timeouts reached the length of the whole outage with the ICMP too. In two traced runs, all 32 resumed within 0.2 s, and `ss` then showed why they stopped.
A retry is often a duplicate, as only its acknowledgement was lost. The answer to it echoes a timestamp from before the outage, so Linux measures a round trip of 20 s, takes the timeout for spurious, and counts the rest of the flight as still on its way. BBR's window of 4 is then full until the tail-loss probe, two smoothed round trips later.
By reading, that happens with no tunnel too. The stalls of 10 s and more were not traced.

### Many retries left at once, and some were lost

Tracing those long stalls showed a fault of the new cure. In 5 of 12 runs with CUBIC, 1 to 13 of the 32 connections waited for their own timer. Their retries left in one burst, the flights that the first ones set off filled the base path's queue, and the busy flows pushed the lost ones' tails out of the peer's 32. The ICMP had hidden such losses, as another retry came within 2 s.

**Fix** (`withhold/pace.go`). Retries leave for a peer 10 ms apart, and ever faster. Their tails are the last to make room. In the simulation, 100 transfers on paths of 20 Mbit/s with 10 ms of queue were cut off for about 16 s.

| Transfers that had not resumed after 3 s, in six seeds | To a Laneway | To a Nebula |
|---|---|---|
| The ICMP | 2 to 7 | 14 to 41 |
| Tails that stay, and retries 2 ms apart | 0 to 21 | 0 |
| The same, with 256 tails | 0 to 63 | 0 to 1 |
| 8 ms apart | 0 | 0 |
| From 10 ms apart, in 16 seeds. **Kept,** as 8 ms would take a thousand connections 8 s | 0 to 2 | 0 to 1 |

On the real kernel, 3 of 384 connections then took over 3 s to resume, against 32 before, and none with the ICMP. `TestManyTransfersResumeInTimeAfterAnOutage` holds it.

### What the new cure still costs

Batches of 12 runs with CUBIC shared four busy cores, with cuts of 14 to 17 s. **A long stall of some connection is more common than with the ICMP,** whose cure was a wrong answer and this only a slow one.

| | Runs in which some connection of 32 stalled for over 3 s |
|---|---|
| The ICMP (e3a2b90a) | 1 of 24 |
| Withheld, from 10 ms apart | 11 of 24 |
| Withheld, from 50 ms apart and rising faster. Not kept | 9 of 24 |

The builds also differ in other work on windows, which was not taken apart. Five of the 11 runs had a retry that was lost. In the others `ss` shows holes with many segments acknowledged above them, none marked as lost, and a timeout of 16 s running.
The guess is that Linux's undo of a "spurious" timeout clears those marks, and RACK then no longer sees the segments. One run with the ICMP showed the same. Why it is rarer there is not known.

### The retry goes in a stream

Captures at both devices showed two faults in that table. **The lost retries were the regression.** Go's keepalives come at 15 s, and the sender's answer waits behind the retry. It then took the retry's place as the flow's tail, so a full queue lost the retry for good.

So toward a Laneway a withheld retry begins a stream, which repairs it, and the flow keeps one for 3 s. Each row is the same rig: 32 CUBIC transfers, cuts of 14 to 17 s, and 12 to 14 runs at once on four cores.

| | Runs | With a connection that never resumed by our doing | With one that Linux stalled again |
|---|---|---|---|
| e3a2b90a, with its ICMP | 24 | 0 | 4 |
| Withheld, with a tail (4 runs at once) | 4 | 1 | 0 |
| A stream for a full segment | 12 | 2 | 2 |
| For a shorter one too, and straight after a dead stream | 38 | 5 | 3 |
| **The stream knows that its first packet is a retry** | 24 | 1 | 5 |

**Wrong guess:** that a stream cannot lose it. A stream's own queue spares retries, but it learnt of them only from its second packet. So it dropped the first as stale, behind 31 others and ahead of the keepalive's answer.
The one in the last row had timed out at 1.5 s and was held by its reader's window. It was not traced. A retry of under 512 bytes, or to a Nebula, still has only its tail.

**The second stall is Linux's, and e3a2b90a has it as often.** Its 1 of 24 above was luck, or a lighter load: two batches here had 0 and 4 of 12. It takes a connection that was in recovery as the cut began, and had an acknowledgement lost.
The answer to its retry echoes a timestamp from before the cut. Linux measures a round trip of 15 s, and undoes the timeout. In the capture it then repeats every segment that was in flight, and never those that it had marked as lost before the cut. By reading, RACK took those off its list, and the undo does not put them back.

| Cure | Why not |
|---|---|
| Refuse retries in the device | The last one is still a duplicate, and draws the same answer |
| Keep the stream through the outage | The missing segments were dropped before it, to slow TCP. To send them now would break the order |
| Clear the echo in that one acknowledgement, so that Linux measures nothing | By reading, the stall would then be 0.3 s, and BBR's of 4 s would go too. But the tunnel is to be transparent |

## Fixed: a sender in user space crawled after an outage

Six uploads of 8 MB went through `userspace.forward`, over paths of 20 Mbit/s and a cut of 13 s. All resumed within 0.5 s. But in 3 of 4 runs, one or two then crawled, or the run had not ended after a minute. The gaps between one's reads were 13.1, 11.3, 9.7, 8.3 and 7.0 s.
No byte was wrong. A bound of 2 s on the timeout alone left some connection crawling in 2 of 6 runs, as each hole still needed a timeout. [The cause was gVisor's RACK](../userspace.md#rack-after-an-outage).
