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

- **CoDel's 5 ms** left one connection 88 to 95%, as its cuts emptied the queue. A site's cap signals at 25 ms, and not at all in the second after a host first has to ask. Flows are queued apart, so light ones do not wait that long.
- **A host that waited asked for everything** at first. Then each small burst would take a full share for 400 ms. It now asks for its backlog, and for four times its use if it has used its part. 19 hosts that send a burst every 0.7 s leave the busy one 89%.
- **A part that falls 200-fold,** as the last lighthouse dies, leaves seconds of packets queued. Those over 2 s old are dropped, which cut the transfer's stall from 2.0–2.4 s to 1.0–1.4. On seed 7 of 12 it is still 4.5 s, which was not traced.

### A crowd that ends all at once

`simnight --cap 0.5 --length 4s --phases frames` has 298 uploads under one cap. They have all of it from 0.6 s on. But they end within 3 s of each other, and a host that is done keeps its lease for about half a second. So use falls to half of the cap as the last sixth ends, and the last takes 1.5 times as long as the cap allows.

| Tried | Last job, times the cap's limit | TCP resent, % |
|---|---|---|
| As built | 1.53 | 20, nearly all dropped before the wire |
| No signal to a flow with under 16 KiB waiting; under 128 KiB | 1.52; 1.50 | 13; 0 |
| With the first, a busy host confirms a deep cut after 60 ms | 1.52 | 13 |

Neither was kept.

## Real daemons

**On hosts that are short of CPU, a cap is not filled, and one that is never reached is not free.** No run has exceeded a cap. Six hosts, in `e2e`, are dealt over 90% of one as a lighthouse is killed.

These are `lanelab night --sites 2 --rtt 20ms` on a 32-vCPU VM, once each, at 1c68add8. Its neighbours took 27 to 61% of the time. A night with a cap also runs a fleet, and one without does not.

| Hosts, phase | Cap, of the trunk | Of the cap: third second; fullest 5 s, % | Times the trunk's limit | CPU-s a Gbit: filer; render |
|---|---|---|---|---|
| 304, scenes | None | | 1.24 | 2.3; 5.1 |
| | Twice | | 3.86 | 5.8; 21 |
| | Half, and a lighthouse is killed | 46; 81 | 3.66 | 7.5; 20 |
| 604, frames | The same | 34; 52 | 11.2 | 12.5; 75 |

We guessed that loans lapsed, as a renewal had only 125 ms to spare and such hosts wait longer for a core. So a loan now lasts longer by twice the lateness that its host has lately seen, and a host with little traffic keeps what it needs of its own share. In the simulation a cap stays 97% full under 150 ms of jitter each way.
**Real daemons have not confirmed that.** With 84 hosts on four full cores and a cap of twice the trunk, two seeds took 2.46 and 2.02 before, 2.00 and 2.20 after, and 1.98 and 1.58 with no cap and no fleet. After it, caps of a half and a quarter had 77 to 94% in their fullest 5 s.

In one profile under the cap of twice the trunk, the messages were 8% of the render hosts' CPU, beside the wake-ups that they cause. The filer still queued and dropped packets there, probably as a cap allows bursts of only 4 ms.

Next: run those rows on a quiet machine, against a fleet with no cap. Then the suspects are the messages, which each cross three goroutines of a sleeping host, those 4 ms, and a full cap's cutting of packets to 0.5 ms of its rate, which undoes trains.

## Not built

- Caps that nest, since a flow waits in one queue.
- A word at shutdown, which would free a host's share at once.
- A host that lies can lift the cap, as it can by ignoring it. A dealer takes no more than one share from each, and only from the cap's group.
