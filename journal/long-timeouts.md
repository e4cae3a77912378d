# TCP's long timeouts

The checker no longer has the excuse that this entry describes: see [its successor](strict-chaos.md).

The chase and the keep-alive have been deleted, and tails stay: see [order and transparency](stock-order.md).

Tails now also go again [through full queues](full-queues.md).

## The problem

The [closing check](checks/closing-check.md) found eight TCP stalls of 3.5 to 4.6 s in 30 minutes, while UDP beside them was back in 0.4 s.
Six followed a pause or a kill. Two, on one new download to a stock host, had no explanation. The record held neither packets nor timers, so
we captured the inner TCP at all six hosts during further runs of `lanelab chaos --path-mbit 50 --real-clients`.

## What the packets showed

**The new download.** One like it stalled for 3.37 s in a run of 6 minutes (seed 662308210). Times are from the SYN.

| Time | Sender | What |
|---|---|---|
| 0.00 s | Laneway | The SYN-ACK is lost, on a path with no fault. Other transfers keep the 80 KiB queues full |
| 0.87 s | | The path from the stock host dies |
| 1.01 s | Laneway | The second SYN-ACK arrives. It echoes the first SYN's timestamp, so the client measures a round trip of 1 s, and its timeout is 3 s |
| 1.01 s | Stock | The request is lost on the dead path, before the tunnel has moved |
| 3.35 s | Stock | The client's first retry arrives |

The original had the same marks: other flows of the pair were losing packets as it began, only the way from the stock host died, 0.94 s
later, and the stall was 3.50 s. Its second stall fits a server that had measured a long round trip too, which is inferred.

**After an outage**, TCP is left with a long timeout in one of two ways. One more lost packet then costs all of it.

| How | Seen | The next loss | Stall |
|---|---|---|---|
| Still backed off | `TCP_INFO` gave 4.03 s at the fourth back-off, after a partition | The retry arrived, and Laneway's ACK fell into a new blackhole | 4.27 s |
| The same | 14.08 s at the sixth, after a partition, and 8.19 s at the fifth, after a narrow path | The retry arrived, and stock's ACK fell into a new blackhole | 14.38 s, 8.49 s |
| A false round trip | Data arrived but its ACK was lost, so the ACK of the retry echoed a timestamp 6.7 s old | A Laneway pair lost one flight to a flapping path | 2.75 s |
| The same | A timeout of 4.06 s with no back-off, after a pause | One segment, on a path with no fault | 4.31 s |

### Wrong guesses

- **The pacer toward stock peers** was the first suspect. It played no part: the segments that counted were lost, not held, and its floor
  of 40,000 datagrams a second is ten times what these paths carry.
- **Packets that wait in a paused host** were blamed for the false round trips. A partition, in which nothing waits, does the same through
  TCP's timestamps. So discarding stale packets on waking was not built: it would leave that cause, and add losses.
- **Slow 4 MiB downloads** are not the pacer either. With no bad path and no host fault, curl's median was 2.9 s to a stock host and 3.0 s from
  one, against 0.9 s between Laneway hosts, and the worst were 9.0 and 10.1 s. A stock pair has one port pair, and cannot leave a path that others fill. Downloads
  that met a narrow, lossy or flapping path took up to 16.9 s. Test requests cannot find a narrow path, as one with a body crashes Nebula 1.10 and older.

## Sending the tail again

A TCP flow is *frail* for 256 packets after it starts, or after 400 ms of silence, since only a silence can lengthen its timeout.
The plane keeps each frail flow's last sealed datagram, 32 at most for a peer, for 2.5 s. A failover sends those that are not known to
have arrived, on the new path (`plane/tail_loss.go`). If it was an ACK, TCP goes on. If it was data, the SACK for it shows TCP the rest of the loss.

| Option | Verdict |
|---|---|
| The same sealed bytes | Built. Any receiver's replay window refuses a copy, stock's too, and the protocol does not change |
| Seal the packet anew | A packet whose ACK was lost would be delivered twice |
| All that the dead path took | Needs a copy of every packet, and could put a flow out of order at a stock receiver. The last packet cannot |
| A tail for every flow | A copy and a lock on the fast path, for flows whose timeout is 200 ms anyway |

Only the first was built. `TestFailoverDoesNotWaitForTCPsTimeout` gives TCP a timeout of 20 s, and sends one byte into a dead path.

| Peer | Before | After |
|---|---|---|
| Laneway | Over 3 s | 144 ms |
| Nebula 1.6.1 and 1.11.1 | Over 3 s | 348 and 365 ms |

Nebula up to 1.9.6 answers a copy with a recv_error, which costs one test request.

## What a failover cannot send again

At this point only a failover resent anything. Laneway never sees a stock host's lost packet, and is not told of one that a queue drops. The new download above is of that kind, and still
stalls. The checker now taps every host's TCP, and keeps each long stall's segments and timers. It lays a stall on TCP only if all of these hold:

- The tunnel's losses spanned 1.1 s at most. To stall an ordinary TCP for 3 s, they must take its retries at 0.2, 0.6 and 1.4 s.
- A kernel showed a timeout of 1 s or more during the stall.
- The wait that raised it met a fault outside the promise, or was one retry of the SYN.

That is a narrower promise than "flows resume within 3 s", so such stalls are printed. While TCP sends nothing, it cannot show how long its
path stayed dead. The pair's UDP shows that with a stock peer, but between Laneway hosts it may be on another lane.

The checker also became stricter. A bad path excuses a stock pair only if it carried that pair's data; before, any bad path did, which was
57 to 71% of the time.

## Runs

| Daemon | Seed | Length | Stalls over 3 s that no fault excused | Laid on TCP |
|---|---|---|---|---|
| Without tails | 121697949 | 10 min | 2, one of them for a Laneway host's packet on a dead path | Both |
| With tails | 461054662 | 12 min | 4, on two connections that lost stock's ACKs together twice | All |
| With tails | 121697949 | 30 min | 12, and a curl that ran out of time | 9 |

With and without tails, `lanelab bench flows1000` gave medians of 22.6 and 21.1 Gbit/s, with ranges of 17 to 26 on a busy machine.

**The 30-minute run failed.** One of the nine was in a Laneway pair: 6.79 s, after a pause, with two flights lost and no failover to resend them. The rest:

| Failure | Cause | Now |
|---|---|---|
| 3.06 s and 3.48 s, with stock | After a partition, and after a pause, a new tunnel replaced the old. For 4.0 and 1.9 s stock then sent over a dead path, while our data and tests stayed on a live one. That it had swapped back to the old tunnel is inferred | Each answered test brings the spare tunnels to the primary's port. 56 two-host trials did not reproduce it, so it is not shown to be cured |
| 3.33 s, with stock | Three SYNs were lost in a row on a path with no fault. A full queue is inferred | Open. A stock pair does not leave a crowded path |
| curl took over 120 s | Its hosts had five faults meanwhile, and its path was narrow and then flapped. One stall was 68.7 s | Open. TCP's back-off is inferred |

A run of 40 s (seed 801848387) showed one more. Laneway restarted, and 0.9 s after the new tunnel formed, stock went back to
sending to the listen port, it seems on its old tunnel. A recv_error would end that, but it must come from the listen port, whose way back was dead. The stalls were 3.1 s.
`TestNebulaLeavesATunnelThatARestartLost` reproduces it with Nebula 1.11.1, which returns to any tunnel that had traffic at its last check.
Nebula takes up a new tunnel at once, so a host now makes one more when packets for a lost tunnel keep coming to another port and the live one's data has stopped.
The gap went from 3.0 s to 0.4 s. Those packets are unauthenticated, so it happens once for a peer, and only in the first 20 s.

The checker at first forgot an outage after 32 quick ACKs. TCP lowers its timeout once in a round trip, however many ACKs that holds, and a
paced flow still had 2.7 s by then. It now counts round trips.

Of 15 runs of 40 s on fresh seeds, on a heavily loaded machine, 2 failed. The other (seed 694194830) stalled for 3.15 s with no dead path and a
timeout of 0.44 s. Its stock sender, which the lab paces, sent in bursts 1.6 s apart, and part of one was lost. So the lab's own pacing can
make a stall. Streams under 1.6 Mbit/s are now paced by the clock, and no longer by the kernel.

## Where the packets were lost

Two more runs of 30 minutes had 10 and 18 stalls over 3 s that met no fault outside the promise, and 24 of the 28 were of Laneway's data to stock.
A full queue had only been inferred, so the record now holds the drop counters of each path's queue and each host's sockets, read every 100 ms.
This is every segment of a traced stall, with no fault on its pair, in three runs of 14 minutes:

| Sender | Lost | While its path's queue overflowed | Else while Nebula's socket did | Neither |
|---|---|---|---|---|
| Laneway, to stock | 419 | 252 | 167 | 0 |
| Stock | 742 | 706 | | 36 |

Of Laneway's segments that arrived, 27% were sent at a time with neither. So there were two causes, and the second had not been suspected: an
untuned Nebula that is short of CPU overflows its socket, which takes small packets too. In one run's first minute the queues dropped
31,265 packets, the sockets 294, and TCP resent 37,280. The real clients use the machine's BBR, which keeps an 80 KiB queue full.
Three daemons, read early in a run, had no `pacing`, `gave_way` or `send_failed` drops. The lopsided count was partly chance: 10 minutes of one of those seeds gave 4 stalls toward
stock and 5 from it.

## Chasing the tail

A tail that calls for an answer now goes again without a failover (`plane/chase.go`). The order guard already locks each inbound flow for a write, so it
keeps that flow's last acknowledgement number, and a timer looks it up. The timer unseals the tail to read it. Senders parse nothing more.

| What was lost | Remedy |
|---|---|
| Our data, SYN or FIN | Up to 6 copies. Four fall within 200 ms, as stock's window of 1,024 lasts about 230 ms at 50 Mbit/s |
| Our acknowledgement of a retry | Up to 3 copies, blind toward stock |
| Stock's acknowledgement | A TCP keep-alive. These were the longest stalls, of 13 to 22 s. With the way back dead, the answer now takes 0.8 to 0.9 s, where it took over 3 s |
| Stock's data | None |

The keep-alive is made up, but the tail must not be delivered twice, and it changes nothing at its receiver. ICMP as in RFC 6069 could hurry
stock's own retries, but it reaches applications as an error, and was not built. A Laneway peer gets no keep-alive, as it repeats its own acknowledgement.

### What went wrong on the way

| First version | Harm | Now |
|---|---|---|
| Chased on any tunnel | Two tunnels to stock carried data for 1.02 to 1.54 s, which broke promise 3 in 4 runs of 7 | Only on the primary |
| Chased new connections after 50 ms | On a busy machine Nebula 1.9.5 answered a needless copy with a recv_error, and failed `TestNebulaPeerGetsOnePlainTunnel` | After 400 ms, unless the flow has been silent. Its cases with 1.6.1 and 1.9.5 then passed 80 times of 80 under load |
| Also chased TCP's first retry (`878d680`) | Healthy transfers have those, so the same risk. Its gain was never measured | Reverted |
| A keep-alive for any segment | `TestFirewallDifferential` saw packets that nobody sent | Sequence numbers must agree, or, if the other direction is forgotten, the segment must echo a timestamp |

One run also had UDP from stock stall for 3.98 s, just after a new tunnel. It fits a swap back to the old one, whose single test was lost or refused.
A spare is now tested until it answers on the primary's port.

### Narrow paths

A path that drops long packets still answers our empty tests. Two signs now start a search that passes over the present port
(`mesh/failover/gauge.go`), and count only while tests are answered promptly. One is gaps in stock's counter at three replies with no long datagram between.
The other is a long tail that four copies have not got through. The pause between such moves doubles up to a minute. A long knock was considered, but shows only the way out.

### Runs

TCP stalls in pairs with a Laneway host. Two or three labs shared 14 vCPUs, at times with builds and tests. The first row ran on 8 vCPUs of a busy machine.

| Daemon | Runs | Over 3 s, with no fault outside the promise: Laneway pair, to stock, from stock | Over 3 s on a narrow path, in 10 min | Runs that passed |
|---|---|---|---|---|
| Before | 2 × 30 min | 1, 24, 3 | 106 and 108 | 0 |
| Before | 3 × 10 min | 0, 7, 6 | 82 to 102 | 1 |
| Chase | 4 × 10 min | 0, 0, 2 | 75 to 108 | 2 |
| And narrow paths | 3 × 10 min | 0, 0, 0 | 1 to 6 | 1, as two broke promise 3 |
| And only on the primary | 3 × 14 min | 0, 1, 1 | 1 to 5 | 2 |
| And new connections left alone (`5bf1203`) | 2 × 30 min | 0, 5, 8 | 7 | 0 |

Between Laneway hosts no such stall reached 2 s in those 172 minutes, so the checker no longer excuses one by its timeout. All 28 runs of 40 s on fresh
seeds passed, with none excused. Old beside new, on 14 vCPUs and 4 seeds of 3 s, `main` gave 16.6 and 16.4 Gbit/s, `flows1000` 12.6 and 12.8, and `stock-peer` 1.10 and 1.06, all within each other's range.

## What is left

Since these runs, a pause of our own no longer slows the next failover, and a close is repeated to a stock peer that still sends on the tunnel.
Neither has a reproduction of its own. [The closing check](checks/closing-check.md) has the later runs, and [stock stalls](stock-stalls.md) the later fixes.

**Both runs of 30 minutes failed**, in three incidents. In each, the lost packets were stock's.

| Seed, time | Stalls | Its trace |
|---|---|---|
| 459433298, 485.7 s | 3.2 and 3.3 s | The way from stock died 2.3 s after a pause of the Laneway host. The first move came at 0.7 s, and stock's packets left the dead path at 1.63 s, just after its third retry |
| 459433298, 1129.7 s | 4.1 s | A full queue took a flight and a retry, a dead path the next, and the third was lost on the new path |
| 330520886, 1134.9 s | 3.4 s for UDP, up to 5.3 s for TCP | Stock sent on a dead path for 3.3 s, though our tunnel moved in 0.7 s. A new tunnel was 8 s old. That stock was on the old one, and had missed its close, is inferred |

The second run also had five stalls of 3.8 to 5.8 s that were laid on TCP. Two of them lost no segment, and are not explained.
A run of 14 minutes (seed 884031754) failed as curl ran out of time: its stock sender met six host faults in 110 s, and waited 35 s for one retry.
