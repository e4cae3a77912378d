# One cap for a whole site

**Problem.** A cap on each host that is safe for 300 is 1/300 of the trunk, and a lone sender then wastes the rest. The hosts must share one rate, with nothing on disk, and no fault may lift it or stop a host.

**Decision.** Each host owns an equal share, and lends it to the lighthouses. A lighthouse leases out only what it has been lent, for less time than the loans last (`internal/lease`). The host's part is the rate of an ordinary `shape.Queue`.

## The designs

Only the last was built. The others were given up on paper.

| Design | Why not |
|---|---|
| Each lighthouse deals its own part of the cap | A dead one takes its part with it: half, with two |
| Each deals the whole cap, and a host takes the least from a majority | With three, hosts that each hear a different two sum to 150% |
| The lighthouses elect a dealer | Two cannot, a minority gets nothing, and the dealer must still hold back a share for each host that it does not hear |
| **Loans** | No election and no message between lighthouses. Any one lighthouse deals all that it is lent, so a partition divides the cap by itself |

Loans cost each idle host 2.5 messages a second to each lighthouse. Any design has that cost if a host with no answer is to have a useful share, since only a host that is heard can give that share up.

## Hosts that are off

Nothing tells a host that is off from one that is cut off and sending. So either its share is withheld, or a host with no answer loses it. Farms switch hosts off all the time, so both happen: a share is withheld for 10 minutes, and then the host has given up seven eighths of it.

Some one lighthouse must then deal that. Each stands for an equal slice of every share, which needs no agreement. The price is that a lighthouse which stays dead for 10 minutes costs most of its slice. A majority could take that over, and was not built.
The authority could leave offline hosts out of its count. But a site that is cut off with a lighthouse would go on by the old count, and the sum could double.

## What keeps the sum

- A lease runs from when its request left, on the host's clock. A loan is stated from the arrival of the dealer's last grant, on the dealer's. So delay only shortens both, and no clocks are compared.
- A cut frees nothing until the host has confirmed it, or the old lease has ended.
- A dealer that starts deals nothing for a lease's term, and a host that starts keeps to 1/64 of its share for a loan's.
- Loans are rates and not fractions, so a host whose clock is wrong misreads the schedule for its own share only.

`TestNoFaultLiftsACap` checks the sum after every event, under loss, copies, 2 s of jitter, partitions, kills and restarts.

## Figures

Simulated, with real `plane` and CUBIC: a cap of 40 Mbit/s at 20 ms, 30 hosts and three lighthouses. Each is the share of the cap on the wire from 2 to 4 s after the event, on four seeds.

| | One busy host | 30 |
|---|---|---|
| They begin | 98 | 99 |
| One lighthouse is killed, and then a second | 97–98 | 99 |
| None is left | 3, which is its share | 100 |
| The most in any second | 98 | 100 |

- **CoDel's 5 ms** left one connection 88 to 95%, as its cuts emptied the queue. A site's cap signals at 25 ms at the soonest, and not at all in the second after a host first has to ask. Flows are queued apart, so light ones do not wait that long.
- **A host that waited asked for everything** at first. Then each small burst would take a full share for 400 ms. It now asks for its backlog, and for four times its use if it has used its part. 19 hosts that send a burst every 0.7 s leave the busy one 89%.
- **A part that falls 200-fold,** as the last lighthouse dies, leaves seconds of packets queued. A queue stalls a program only after a drop, whose retransmission waits behind it all. Dropping what was over 2 s old left stalls of 1.0 to 4.5 s, the longest on seed 7. Now a backlog that has waited 0.5 s, and would take 1.5 s more at the host's whole rate, is dropped at once. All 12 seeds stall for under 1.8 s.

### A crowd that ends all at once

`simnight --cap 0.5 --length 4s --phases frames` has 298 uploads under one cap. They have all of it from 0.6 s on. But they end within 3 s of each other, and a host that is done keeps its lease for about half a second. So use falls to half of the cap as the last sixth ends, and the last takes 1.5 times as long as the cap allows.

| Tried | Last job, times the cap's limit | TCP resent, % |
|---|---|---|
| As built | 1.53 | 20, nearly all dropped before the wire |
| No signal to a flow with under 16 KiB waiting; under 128 KiB | 1.52; 1.50 | 13; 0 |
| With the first, a busy host confirms a deep cut after 60 ms | 1.52 | 13 |

Neither was kept then. The tail is still there: as the last third ends, a cap is 60 to 80% used.

## Why real crowds did not fill a cap

At 1c68add8, 304 real hosts took 3.86 times their limit under a cap of twice the trunk, against 1.24 with none. A cap of half was 34 to 46% full in its third second. We blamed late renewals, and lengthened loans. **That was mostly wrong:** 64 hosts on four cores showed the same with time to spare.

| Cause | How it showed | Now |
|---|---|---|
| **A server had one host's part,** though it must acknowledge 150. Its site's uploads starved those acknowledgements, and so the other direction | Calls to it took 1.3 s, and 7.5 s once queues were deeper. The simulated night has uploads in one direction only, and never showed it | A host weighs as much as it has busy peers |
| **The cap smoothed.** A part of 2.6 Mbit/s has 160 bytes in 0.5 ms, so each packet left alone | 4.6 datagrams a segment, against 2.4 with no cap | Turns of up to 40 ms or 24 KiB (`shape/manner.go`) |
| **CoDel at 25 ms** left four connections six packets | TCP resent 16% | It also needs 128 KiB or 0.5 s |
| **The first few hosts to wait were given all that was spare,** and then finished | A simulated crowd sent nothing at 0.4 s | A lease grows by 8 times a request, and a new backlog asks every 50 ms |
| **A loan that shrinks is lost to everybody for a second,** as the dealer goes by the new one and the host by the old | A lighthouse's *return* left 58% of a cap | Loans move by 1% a request. A host no longer holds back a part for its own traffic |
| A late answer took a host to 1/64 of its share | By reading | A lease outlasts its term, up to what the host has itself lent |
| The dealer cut a lengthened loan back to the usual term, and a change of rate forgot a late host's credit | By reading | |

The steps, on 64 real hosts and four shared cores, with a cap of half of 160 Mbit/s. Each is one run of frames, with up to a third of the time stolen. The cap allows 2.0.

| After | Times the limit | Of the cap: third second; fullest 5 s, % | Render CPU-s a Gbit | Calls' p99, ms |
|---|---|---|---|---|
| Nothing | 3.71 | 74; 84 | 21 | 1,261 |
| Trains and deeper queues | 3.54 | 78; 81 | 11 | 7,514 |
| Weights by peers | 2.70 | 94; 93 | 12 | 115 |
| The changes to leases | 2.50 | 96; 96 | 15 | 142 |

And in `simnight --cap 0.5 --length 4s --phases frames`, one or two seeds each, the last job took 3.9 at first, 3.0 with trains, weights and leases that outlast, and 2.6 with the ramp. The first two had `--wait 30ms`; without it the second was 2.9.

- **A turn waits for its credit, and leaves no debt,** or a call would wait 40 ms behind it. At a server a short message also passes the other peers' trains.
- **The count of peers** is first the sum of their bytes squared, over the sum of the squares. Alone that fed on itself: a starved server gave few peers a turn, and so fell from 20 to 2. Those that wait now count too.
- **When to signal a slow flow** is a trade. In the simulation, at 0.2, 0.5, 1 and 5 s, frames resent 13, 3.5, 1.5 and 1.8%. On real hosts 1.5 s resent 11% against 19, but 27 of 60 uploads stalled against none. What is dropped here has used none of the cap.
- **Messages** are now read by the thread that receives them. That saves two wake-ups a request, and was not timed alone.
- **Not built: the cap at the streams' exit,** where packets already queue. It would need no signals of its own, but a second scheduler of legs for hosts outside a crowd. Nor longer loans while a cap is far from full: a lighthouse that died then would keep its part for 6 s.

## Real daemons

`lanelab night --sites 2 --rtt 20ms --hosts 304 --length 8s` on a VM of 32 vCPUs that ran nothing else. Each cell has scenes and then frames. A night with a cap also runs a fleet, and one without does not. No run has exceeded a cap.

| Cap, of the trunk | Runs | Stolen, % | Times the trunk's limit | CPU-s a Gbit: filer | Render |
|---|---|---|---|---|---|
| Twice, before these changes | 1 | 27–57 | 2.63; 1.86 | 4.8; 3.6 | 15.1; 13.3 |
| None | 3 | 0–2 | 1.16–1.22; 1.16–1.22 | 1.8–2.0; 2.7–3.2 | 3.5–3.9; 6.8–7.2 |
| Twice, in turn with that | 3 | 0–2 | 1.16–1.24; 1.21–1.23 | 2.0–2.1; 2.4–2.5 | 4.7–5.0; 6.5–7.2 |

So a cap that is not reached no longer costs time, nor CPU in frames. **In scenes it and the fleet cost the render hosts 27 to 35%.** A filer's headroom had taken the whole pool, so the leases of its site's other hosts were too small for a burst of acknowledgements. What is spread ahead of need now goes by what is used, and not by what is asked for.

These are three more seeds in turn, after that change, against a fleet with no cap (`--report`). The VM's neighbours took far more time, and unevenly.

| Cap | Stolen, % | Times the limit | CPU-s a Gbit: filer | Render | Calls' p99, ms |
|---|---|---|---|---|---|
| None | 2–53 | 1.17–1.46; 1.17–1.29 | 2.1–2.4; 2.5–3.3 | 4.6–6.4; 7.4–7.8 | 35–199; 78–260 |
| Twice | 0–48 | 1.18–1.21; 1.23–1.27 | 2.1–2.3; 2.3–2.4 | 5.0–5.5; 6.8–7.9 | 96–166; 202–660 |

**The aim of 5% is met at the filer and in frames, and probably not at the render hosts in scenes.** There the quietest runs differ by 6%, and the medians by 13%. The fleet itself seems to be most of the 27 to 35%. Such a host sends only acknowledgements, so five requests and five answers a second weigh. Calls are slower under the cap, probably while leases grow at a phase's start.

Under a cap of half, with a lighthouse killed 2 s into the scenes and back after 1 s, once each:

| Build | Times the limit, where the cap allows 2 | Of the cap: third second, % | Fifth | Fullest 5 s | Jobs that stalled, of 300 |
|---|---|---|---|---|---|
| Trains, weights and the ramp | 2.50; 2.51 | 72; 98 | 58; 95 | 96; 96 | 17; 12 |
| Loans that move slowly, and turns that shrink so that a round takes 0.25 s | 2.45; 2.45 | 76; 97 | 94; 96 | 92; 95 | 2; 0 |

The scenes' third second is the one after the kill. Frames still resend 16% there, and cost the render hosts 11.6 CPU-s a Gbit, as they last twice as long.

### Beside e3a2b90a

One real fleet had a lighthouse, a capped host, a receiver and a bystander on that release. Every transfer arrived whole. What new hosts sent to old ones was capped. `fleet status` named the old sender and the old lighthouse as `not_applied`, and neither of the others, whom the cap does not concern. The old lighthouse was left out of the dealers, and with both lighthouses rolled back a restarted host had its own share. Classes and a boost changed none of that, and each old host was named for skipping the settings.
An old host counts toward the shares and lends nothing. So the new one of two had half of the cap, as for a host that is switched off.

## Not built

- Caps that nest, since a flow waits in one queue.
- A word at shutdown, which would free a host's share at once.
- A host that lies can lift the cap, as it can by ignoring it. A dealer takes no more than one share from each, and only from the cap's group.
