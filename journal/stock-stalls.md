# Why a stock sender's TCP stalled for 3 s

This design has been replaced: see [one path model for Nebula peers](stock-watch.md).

## The problem

About every other chaos run of 30 minutes [broke promise 4](checks/closing-check.md), always for TCP with a stock peer. Laneway cannot send a stock host's lost
data again. TCP retries at about 0.2, 0.7 and 1.6 s, so a stall of 3 s takes four losses in a row. One such stall a run is too few to learn from.

So the count was taken one step earlier: stalls over 1.5 s, which take three losses. The lab was altered to trace stalls from 1.1 s and to keep the daemons' logs,
and the daemon to log each step of a search. Four to six labs ran at once, each on 4 vCPUs, with `--path-mbit 50 --real-clients` and fresh seeds.

| Daemon | Minutes | Breaches | Stalls from stock over 1.5 s, an hour | Stalls over 3 s on lossy, narrow or flapping paths, an hour | UDP gap on a dead path: median, 97th percentile |
|---|---|---|---|---|---|
| `9d72c36` | 40 | 1 | 21 | 70 | 0.42, 0.65 s |
| With 1 below | 40 | 1 | 20 | 98 | 0.39, 0.59 s |
| With 2 and 3 | 48 | 0 | 5 | 70 | 0.39, 0.55 s |
| With a pause for each fault (`c5fc866`) | 72 | 0 | 8 | 20 | 0.39, 0.54 s |
| With 4, and a review's fixes (`03138bf`) | 84 | 1, between Laneway hosts | 14 | 16 | 0.42, 0.62 s |
| With 5 (`d9ef61c`) | 84 | 0 | 6 | 14 | 0.40, 0.60 s |

The fourth column leaves out stalls that met a host's fault or a bad path. The counts are small, one incident may stall several connections, and the machine's load
varied, so only the large steps mean much. A run of 55 minutes at `9d72c36` had one more breach.

## 1. Loss was counted as delay

Patience was 200 ms plus three times the slowest recent answer, and an answer that came after a short outage counted as slow. The round trip backed off on loss too.

A queue answers every request in the end, and an outage only the last. So each reply now accounts for its own share of a wait (`failover/delay.go`). The round trip moves only
as far as a reply proves (`mesh/roundtrip.go`). In simulation, a failover after 6 s of flapping fell from 760 ms (worst of 100: 1,180) to 280 (480).

**A wrong guess.** This was expected to be the main cause. The logs showed that 97% of searches had begun within 0.46 s even before, and the count did not move.

| Also wrong at first | Seen | Now |
|---|---|---|
| A late reply ended the next wait, so a deep queue looked short | 14 of 40 seeds left a healthy path | The next wait begins once the last replies are due. 14 of 1,200 seeds move, and 15 did before |
| That pause had no bound | At a round trip of 400 ms, 19 of 68 failovers after an outage took over 3 s | 450 ms at most |
| The round trip fell only after a lone request, and long paths have none | It read 550 ms for 100 | Late replies are counted off |

## 2. A search stranded the peer

Every test makes the peer roam. A round tested the old port and then new ones. When the old port's way out was slow but alive, its test came last and drew the peer back.
The peer then refused the new port for 2 s, as its previous address, and a second failover began. This was the "move onto a second dead path" of earlier misses.

Outages in the model of `failover_test.go`, over 1,000 seeds, with 2 of 8 ways back dead and queues of 0 to 40 ms:

| Search | Median | 99th percentile | Worst |
|---|---|---|---|
| Tests only | 347 ms | 1,004 ms | 1,230 ms |
| The old port only in odd rounds | 346 ms | 894 ms | 1,146 ms |
| Knocks first (kept) | 318 ms | 478 ms | 815 ms |

A [knock](stock-failover.md#going-home-without-moving-the-peer) proves a port without a roam. The peer then roams once, and its own rule turns the stragglers away.
A peer that answers no knock loses 60 to 80 ms. A path of 150 ms loses a round trip in the median (1.09 s for 0.95) and gains in the worst case (1.12 s for 1.44). Beyond 250 ms there is no knock.

Knocking before the patience is over would save more, but a healthy pair on a busy machine would then show a second port. That was not built.

## 3. Most losses were on crowded paths

Half the stalls met no fault. We took them for a pair filling its own queue, which no move can cure. But in all three that were traced on a busy pair, another stock pair's transfers had hashed
onto the same path. Most of the rest were of light pairs. A lone retry meets a full queue far more often than the transfer's own rate of loss suggests.

The tunnel now leaves a path that loses over 3% of the peer's datagrams, by gaps in its counter, while they come at under ¾ of their highest rate (`failover/gauge.go`).
It goes only to a port that answers a knock. The first of four to answer usually has the shortest queue.

| Option | Verdict |
|---|---|
| Move on any steady loss | Not built: a saturated healthy path would be left again and again |
| Under ½ of the highest rate | Two transfers that collide get about ½ each, which is the main case. Not run |
| One pause for lossy and narrow paths | Crowding lengthened it to a minute, and a narrow path then stalled TCP for up to 14.7 s. Now each has its own |
| Four knocks from a narrow path | The narrow path has no queue, so it answered first, once four times running. Now one |
| Count only data as arrived | Lost test replies added up, and a one-way flow with 1% loss moved 6 times in 10 minutes |
| Stay off the listen port for 5 minutes | A stateful firewall forgot the idle pool port, and stock's next packet waited 5.8 s. An idle tunnel now goes back |

In chaos each pair moves for loss about once in 40 to 50 s. A steady flow that has never been faster stays where it is. Overflow of our own socket
looks the same as a crowded path, and in simulation caused up to 3 needless moves in 20 s.

## 4. The order guard dropped a stock peer's return

UDP from stock had gaps of 0.7 to 1 s with no fault, about 6 s after a new tunnel. Nebula goes back to a replaced tunnel at its next check, and forward again at our close.
Data that changes tunnel twice within 1 s cannot be told from stragglers, and is dropped.

| Option | Verdict |
|---|---|
| A shorter guard when both tunnels take one path | Not built: a stalled thread could then break promise 2 |
| A test reply as a fence between stragglers and new data | Not built: replies cannot be matched to requests |
| Close the old tunnel after 250 ms, and not 2 to 6 s | Built (`mesh/retire.go`). Nebula 1.9.5 to 1.11.1 went back in 6 runs of 6 before, and in none after |

Closing at once lost 0.75 s after crossed handshakes, where the peer has only just taken up the spare, so the close waits for that second to pass. It also cut off a relay's idle pairs,
which showed an older hole: Nebula moves only busy relay entries to a new tunnel, and an idle pair of Nebulas waited 11 to 21 s after our relay's rekey. The relay now moves them itself,
though [only after its own new certificate, and for 32 s at most](checks/closing-check.md#review-of-2024487).

## 5. Tails died with their tunnel

A pause ends in a burst that overflows queues, and often in a new tunnel too. Tails were chased only on the primary, for stock's sake, so between Laneway hosts
a packet lost in that moment cost TCP's whole timeout. 25 stalls in 204 minutes outlasted their fault by 2 to 6.5 s. Tails to a Laneway peer are now chased on the replaced tunnel too.
After the peer's restart they still cannot be: the keys are gone, and sealing the packet anew could deliver it twice.

## What is left

- After a pause or partition, TCP has a timeout of seconds. With a stock sender one lost packet costs all of it, and a second breaks the checker's limit.
- The one breach between Laneway hosts was 5.1 s, 4 s after a pause. The tunnel lost nothing in its first 4 s, while TCP left a hole unrepaired until its timeout of 3.56 s. Why is not known.
- An acknowledgement that a dead path took makes our tail look futile, so a needless "narrow" move often follows a failover.
