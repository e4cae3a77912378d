# An independent check of windows and repair

The tester is a model that wrote none of this code. All runs had `lanes.windows: true`, fresh seeds, and three or four cores of a busy, shared machine.
So doubles, order and nonces count in every run, and a time counts only beside a run with windows off.

## The checkers

TCP hides a doubled or reordered segment, so both checkers compare what entered one TUN device with what left the other.

- An outside recorder shares no code with the project. Nine hosts (this build, da8302b and Nebulas; three NATs and a relay) exchange checked TCP and numbered UDP over paths that lose up to 1%.
  It also records every datagram on the wire, and inside relay frames. Two with one index, leg and counter must have one tag.
- `lanelab chaos` counted bytes, so **it passed a build that reorders repairs**. It now also demands that what is delivered is a subsequence of what was sent.

| Planted in a scratch build, where a repair fills a gap | Outside recorder | `lanelab chaos` before | After |
|---|---|---|---|
| The repair is delivered twice | caught | caught | caught |
| Its first 50 bytes are delivered after the rest | caught | every promise held | caught |

Two first tries were wrong. The nonce check did not compare tags, and took tails, which are sent again byte for byte, and lane control, which has its own key, for repeats.
The first planted reordering also damaged the data, so that the old checker seemed to catch it.

## Wrong answers

| Found | How | Now |
|---|---|---|
| **A packet was delivered twice.** The receiver closed its last tunnel unknown to the sender, and forgot its streams. The sender carried them to the next tunnel, and sent again what was not acknowledged | By reading; then on real daemons, in one of two lost closes | Fixed: a carried stream cannot begin. Eight lost closes were clean. `TestStreamIsNotDeliveredAgainAfterItsReceiverClosedTheTunnel` |
| In the same case an older stream was acknowledged, and held for a start that could not come: 3 MB of 3 MB | By reading | Fixed likewise. `TestTransferGoesOnAfterItsReceiverClosedTheTunnel` |
| Unfinished records were outside the budget: 512 MiB for each lying peer | By reading | Fixed. `TestUnfinishedRecordsCountTowardTheBudget` |
| **TCP stalled for 8.5 s after a failover to a slower path**, from 60 to 2 Mbit/s at 40 ms. With windows off it was 1.0 s. The sender's queue could last 3 s, and TCP's retry waited behind it | From a stall of 4.6 s under random faults | A packet that has waited 200 ms and two round trips is dropped |
