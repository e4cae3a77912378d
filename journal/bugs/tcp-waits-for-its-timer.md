# One TCP timeout outlasted 3 s between Laneway hosts

**Found by** chaos runs. Promise B4. It failed CI at bf418b6: with seed 455136391 a relayed connection lost one segment, 1.8 s after its sender's pause and beside a narrow path, and stalled for 6.65 s.

An outage can leave TCP with a timeout of seconds. So a tunnel keeps each waking connection's last segment, its tail, and sends that again if it may have been lost. TCP's answer then shows it the rest of the loss.

## Making it happen

That seed never repeated its failure, and the run had kept no record. So the chaos test's fleet of five was given a schedule of only that coincidence, in a scratch build:
every 11 s a host of the relayed pair is paused or cut off for 3 to 4 s, and up to 2 s later three paths of eight turn narrow, dead, lossy or flapping for 5 s.
The hosts' TCP was captured, and `ss -ti` read each second. It showed timeouts of up to 18 s. The first run had 16 stalls of over 3 s that began after the outage.

## Causes

| Cause | How it was seen | Fix |
|---|---|---|
| A tail had three copies, a probe timeout apart, so all were spent in about 0.15 s. A relay's hop takes up to 1.5 s to leave a narrow path, and the pair is not told | With `rto_min 20s`, a narrow path from the relay stalled a segment in 3 runs of 3 | Copies go on for the tail's life of 2.5 s. Their gaps double, up to 0.5 s, which makes about eight |
| Meanwhile the pair lowers its path MTU, but the tail is sealed already and stays too long | The same runs logged `path width changed` | It is unsealed, and sent in parts as a new payload, Repeat |
| **The tail of a sliced packet was its head, which is less than a segment.** Linux takes no loss from a SACK of a part of a segment. A relayed pair slices for 30 s or more after any narrow path | In four of five stalls that were read after the first two fixes, the copy arrived with 1,334 bytes of 1,368, was acknowledged, and TCP sent nothing until its timer | While a flow leaves tails, its last segment is not sliced. It crosses whole, or in pieces that are delivered together or not at all |
| A peer has 32 tails, and the oldest made room even if it had copies to come | By reading | One that has met no loss goes first |

An earlier fix stays: a lane that leaves a narrow path sends all its tails again at once.

| Stalls of TCP between Laneway hosts that began after an outage and lasted over 2.2 s | Seed 1 | Seed 2 | Longest |
|---|---|---|---|
| da8302b | 27 | 7 | 7.7 s |
| All but the third fix | 8 | | 6.7 s |
| All four | 0 | 0 | |

The last row leaves out eight stalls of up to 4.7 s in seed 1. They began together, 4 s and more after the last fault, while a failing property test shared the four cores. A second run of that seed, with no such test beside it, had none.

## Options

| Option | Verdict |
|---|---|
| Tell the pair when its hop moves | Not built. It covers only the first hop: the test of that hop passed before the fix, and that of the second failed |
| Carry the sealed datagram inside several others | Built first, and is the table's second row. The replay window kept it from being delivered twice. But a segment that was sliced has no one datagram |
| Keep all the slices of the last segment | A slice that arrives without its head is used up in the replay window, and the short last one passes a narrow path |
| Cut the last segment into small segments that each stand alone | If only the later one arrives, the copy of the earlier is out of order, and must be dropped |
| Seal the packet anew, under the counter of its original | **Kept.** The receiver checks that counter for replay and order as if the original had come late. For pieces it keeps a second window, of the packets that came whole |

**Cost.** A super-packet whose last segment goes apart takes the receiver one more write, and cannot share a write with the next. So one of 24 KiB or more counts as 16 of the 256 packets that leave tails: that is the first 1 MiB at most, after each silence.
A tail that is repeated needlessly now has about eight copies, not three. A lane still sends at most 50 a second.
da8302b ignores a Repeat, so toward it a segment that is longer than the path MTU has no tail.

**A wrong guess.** The first two causes were taken for the whole bug, as they were all that reading had found.

**Not traced.** Two older stalls of 3.7 and 4.3 s just after a pause lost no segment (seeds 241287353 and 125510656). [TCP's wait after an outage](slow-after-an-outage.md) is still a limit.

## Tests

`TestAHopLeavingANarrowPathDoesNotWaitForTCPsTimeout` and `TestFittingANarrowNetworkDoesNotWaitForTCPsTimeout` run on a real kernel, and each failed 3 times of 3 before.
`TestLastSegmentArrivesWholeAndOnceAtAnyPathMTU` draws sizes, path MTUs, losses and moves.
`TestPromisesHoldInChaos` no longer excuses such a stall, and a run that fails keeps its record and logs.
