# Searches that keep a late hub late

**Problem.** A hub on two cores took 12 s or more to answer 10,000 peers, and a relay for them over 25 s. Its profile was flat, so both ends were made to count what they sent, by kind and by the second.
Peers that search for a better path were most of the excess: 217,000 to 297,000 probes from 5,000 peers around one crash of the hub, and 240,000 to 400,000 from 8,000 at a relay.

The peers need about twice the hub's CPU, and three times at a relay. So these trials gave the hub one core of five, on a busy Zen 5 VM.
With 5,000 peers that stands for 10,000 on two cores. With 8,000 it stands for a slower machine, and only then did a relay collapse.

## Causes

| Cause | Change | Alone, in its simulated test |
|---|---|---|
| A recv_error put off the old tunnel's search for 2 s, but the new handshake waited for longer | The hub's "later" prolongs the pause | 48 probes became 8 at most |
| A new tunnel timed out after 0.3 s, though the hub had just kept it waiting for seconds | That wait stands for the hub's delay, until its first report | A search became none |
| A hub whose queue overflows answers some probes. That passes for a live peer behind dead paths, so searches went wide | While the lag is the longest that a report can state, 0.7 s, they stay narrow | 106 to 111 datagrams from each peer became 80 to 82 |
| A relayed tunnel knew nothing of its relay's lateness | It takes its hop's lag | 69 frames became 28 |

The price of the third: a hub that is so late, or its peer, is slower to find one path among many dead ones. It tries one or two in each round.

| Real daemons on one core, one run for each figure | All up, s | Probes of searches, from the peers |
|---|---|---|
| A crash, with 5,000 | 6.9, 7.9 | 217,000; 297,000 |
| With the first change | 7.8 | 229,000 |
| With the first two | 5.2 | 70,000 |
| A relay for 8,000 | 14.1, 11.3 | 403,000; 238,000 |
| With the second and fourth | 15.7, 15.9 | 462,000; 409,000 |
| With the third too | 10.3, 10.4, over 16 | 80,000; 94,000; 386,000 |

So no change gains alone, since any one source of probes keeps the hub late. On a quiet VM, 10,000 were up in 10.1, 7.6 and 7.3 s, against over 15, 12.9 and 11.7. [Every target](hub-targets.md) is listed apart.

## What failed

The first three are in `experiments/late-hub`.

| Attempt | Guess | Result |
|---|---|---|
| Finish only 4 handshakes in a turn while timers are late | New tunnels outrun their own first messages | No gain for a server. The relay for 8,000 took over 23 s in four runs of four. It had told early peers of a short delay, which they then relied on |
| Hold a lone datagram's report for the agreed delay | A late relay's answers miss the tick, and cost two reports each | 90,000 and 101,000 probes from 5,000, against 17,000 and 23,000. With 8,000 it took 25 s in four runs of four |
| A turn of timers for each 64 events read | Reports starve behind a full queue, as they do | 97,000 and 216,000 probes, which is within the range without it. The control plane's delay reached 1.5 s |
| Add the lag to the wait for a relay's answer | Unanswered requests start searches | They started as many: 200 to 2,000 a run |
