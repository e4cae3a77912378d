# Rate caps

## The problem

Bulk between sites fills a WAN link's buffer, and everything else waits behind it. The operator wants a limit for a range of underlay addresses, shared fairly, with calls still quick.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| HTB or CAKE on the underlay's interface | The root qdisc is the operator's or another program's. It sees only sealed datagrams, and to let one pass another within a leg is to reorder it |
| HTB and FQ-CoDel on our TUN device | Sees flows, but not underlay addresses, so filters would have to follow every roam and unsafe route. One root lock for all queues, uncapped traffic too. Misses what a relay passes on. The lab's kernel has neither FQ-CoDel nor CAKE |
| The pacer for Nebula peers | It holds sealed datagrams in one order, so a ping waits behind the bulk. Reports and probes would show its queue as the path's |
| A policer, with no queue | The least code, but it passes bursts that the link must then queue, and gives no fair shares |
| A fair queue before sealing | Flows can pass each other, since nothing has a sequence number. The path model sees only a sender that has less to say |

Bytes are charged where datagrams leave, not where they are queued. So the count is exact whatever the framing, and includes probes and handshakes, which never wait.
A host with no cap pays one atomic load for each packet read and each send.

Turns are start-time fair queueing, once among peers and once among each one's flows. It puts light flows first by itself, where deficit round robin needs two lists at each level.
Super-packets longer than half a millisecond at the cap are cut up: at 10 Mbit/s one would hold the link for 52 ms.

## What was wrong at first

| Fault | How it showed | After the fix |
|---|---|---|
| A packet that CoDel dropped used up its turn | A peer with 15 transfers and unresponsive UDP got 0.38 of the cap, and one with a single transfer 0.59. A first sight of it in a unit test was wrongly put down as harmless | 0.48 each |
| Equal packets tie, so the clock stands still for a round, and a light flow got only one packet in each | At 2 Mbit/s beside 16 transfers, a ping took 39 ms more than idle | 2.2 ms more, with an advance of 3,000 bytes |
| Room was shared by flows alone | By reading: a flood of new flows to one peer would shut out the other peers | `TestAFloodLeavesRoomAndTurnsForOthers` |

## A queue that left at once

Charging only where datagrams leave had a hole. A queue waits for its own cap's debt, so whatever it released without charging that cap let it empty in one go.
It holds at least 1 MiB, which is most of a second at 10 Mbit/s, and so that second carried double. `TestACapHoldsThroughAChange` counts the 100 ms after each change, in which the cap allows 1 Mbit.

| Change | Why nothing was charged | Sent before | Now |
|---|---|---|---|
| An upgrade | The queue was flushed on a clock that ran ahead | 7.4 Mbit | 50 ms of it is sent, and the rest dropped |
| A lower cap, or a path under another | The other cap was charged, and nothing waited for it | 6.7 Mbit | Dropped once that cap is 50 ms in debt |
| A tunnel with Nebula moves | The pacer held the datagrams until the old path had drained | 7.6 Mbit | The queue also keeps a clock of what it has released |

Handing the queue over, or moving it to the other cap, would lose nothing. Neither was built: CoDel keeps TCP's queue near 5 ms for each flow, so what is dropped is mostly a sender's that is over the cap anyway.
Pacing every release by its own cap was the first idea, but a flow that had moved to an uncapped path would then lose its new packets for as long as the old queue took.

## Figures

One plain link of 20 Mbit/s, round trip 20 ms, 300 ms queue; the rate is in IP bytes. One run of 15 s each, on a machine with three times as many runnable threads as cores. The idle ping was 22 ms.

| Cap | Transfers | Sent | Ping, median and p99 | Lost on the link |
|---|---|---|---|---|
| None | 16 CUBIC | 19.8 | 299 and 322 ms | 171 |
| 19 Mbit/s | 16 CUBIC | 18.8 | 21.4 and 27 ms | 0 |
| 19 Mbit/s | 16 BBR | 18.8 | 21.5 and 26 ms | 0 |
| 19 Mbit/s | 1 CUBIC | 18.8 | 21.6 and 27 ms | 0 |
| 2 Mbit/s | 16 CUBIC | 1.96 | 24.3 and 29 ms | 0 |

`lanelab bench capped --set 'listen.rate_caps={range: 0.0.0.0/0, rate: 200Mbit}'` runs calls beside 16 transfers. The result follows how busy the machine was, which the lab gives as the share of its own timers that were overdue.

| TCP | Seeds and length | Share of the cap | Calls' p90 over idle | Moves | Overdue |
|---|---|---|---|---|---|
| CUBIC | 4 × 5 s | 99.3% (96.0–99.7) | 1.4 ms (0.4–4.1) | 7 (0–15) | 1–4% |
| CUBIC | 2 × 24 s | 97.7 and 98.4% | 2.5 and 1.0 ms | 4 and 0 | 3–4% |
| BBR | 3 × 5 s | 99.3, 95.7 and 89.7% | 2.2, 4.7 and 10.2 ms | 0–4 | 2, 8 and 15% |

Moves do not grow with the length of a run. On the single link they came in one burst in 60 s: 6 under a cap of 19 Mbit/s, and 9 with no cap.

## Limits

- One thread seals all capped traffic: `unshaped8` under a cap of 100 Gbit/s gave 1.0 to 2.7 Gbit/s, and under 1 Gbit/s 0.78 to 0.92, on the busy machine. Letting the thread that read a packet send it, while the cap has credit and no queue, is the next thing to try.
- An alarm that is over 4 ms late loses the rest of that time. Making up for more would put a burst into the link that the cap is there to protect.
  With the machine so loaded that 31% of the lab's own timers were overdue, `capped` reached only 70%. Time in which packets waited [is now made up](bugs/busy-host-drops-under-its-cap.md).
- When a flow's cap changes, its new packets are dropped until the old queue has drained, which keeps its order for a few lines of code.
