# Pacing slow start on long paths

**This pacer has been [replaced by windows](cost-of-streams.md#what-streams-replace).**

This follows [the miss on long paths](shared-bottlenecks.md#the-miss-on-long-paths). Figures are from the lab, with CUBIC, on 8-core VMs, in Gbit/s.
One trial of `wan40` varies by 0.13, so they are means of 8 to 24. The ideal is 1.43 on `wan40`, and 0.93 on `wan80`.

## Are bursts the cause?

Before building anything we had the test's own sockets set `SO_MAX_PACING_RATE`, which makes the kernel pace TCP. That bounds what any pacer of ours could gain.

| `wan40` | Unpaced | TCP paced |
|---|---|---|
| 8 paths | 1.19 | 1.38 |
| 100 paths, so that lanes hardly collide | 1.15 | 1.47 |
| 8 paths, with the lanes open beforehand | 1.23 | |

So they are, and collisions are the smaller part. The slow transfers had resent 5 to 100 segments and the others about 300: they had overflowed the queue one round trip sooner, at half the window.
With no tunnel that round only just fits. We take it that the daemons' batches, which clump acknowledgements, tip it over.

## The options

| Option | Verdict |
|---|---|
| The `fq` qdisc on the device, so that TCP paces itself | The best pacer, but a lock and a timer for every packet on every path, and the test kernel lacks it. Not tried |
| Pace a lane's sealed datagrams | Probes would overtake them, and the wait would count as the path's |
| Pace each flow before it has a lane | Kept. What waits leaves at 1.25 times the recent rate, plus the backlog over a span. So no rate is imposed |

`fat40` is one transfer on a fast path, over 5 s, and `files40` the time for a file of 3 MB there. They show the cost.

| Span, as a share of the round trip | Least gap between releases | `wan40` | `wan80` | `fat40` | `files40`, ms |
|---|---|---|---|---|---|
| No pacing | | 1.16 | 0.69 | 0.51 | 385 |
| 1/8 | None | 1.23 | 0.95 | 0.51 | 391 |
| 1/6 | None | 1.24 | 0.96 | **0.45** | **446** |
| 1/4 | None | 1.27 | 0.99 | **0.37** | **681** |
| 1/2 | None | 1.33 | 1.01 | **0.34** | **790** |
| 1/4 | 3 ms | 1.29 | 1.11 | 0.51 | 405 |
| 1/3 | 4 ms | 1.28 | 1.04 | 0.50 | 420 |
| 1/2 | 4 ms | 1.30 | 0.99 | **0.43** | **505** |

**Even pacing ends slow start.** HyStart leaves it once acknowledgements have come under 2 ms apart for half a round trip, unless TCP knows that it is paced.
The smoother our output, the sooner that happened, and a file took twice as long. Releases 3 ms apart break the run of acknowledgements, unless the path itself closes the gaps, which is the case that HyStart is for.

We chose a sixth, with gaps of 3 ms, which keeps a short file within a few percent. Paths under 18 ms are not paced. Nor is a flow after its first 12 round trips:
pacing for ever gained nothing (1.33 against 1.32), and would delay the end of every answer of a file server.

## Policers

We had guessed that bursts also explained why eight policers of 2.5 Gbit/s are filled to only 55 to 64%. They do not. One transfer behind one such policer gets 97% of its capacity unpaced
(95 to 98 in six trials), and 97% with TCP paced. Two behind two get 88% unpaced and 78% paced. So the loss is in finding the paths, which only trials can do where nothing queues. Short paths are not paced.

## What is left

`wan40` is still short of the ideal. The kernel's own pacing would close most of that, so the next idea is `fq` on the device of a host that has long paths. `trunk40`, at a quarter of the rate, gains nothing from pacing.
