# Saying why a transfer is slow

## The problem

Tried as an operator would, `status` gave the same answer to different faults, and none to the commonest. A full link, a full uplink and a
starved daemon were all "A path is losing 5%". Small TCP buffers were "No trouble". A client downloading over a path that lost 8% showed 0.0%,
since every figure was of what the host itself sent, and the person who complains is nearly always at the receiving end.

## One function, given both ends' facts

`doctor.Verdict` is a pure function of the API's types. It builds a *direction* (sender, receiver, lanes, flows) for each way, so that one
set of rules serves both ends, and `TestVerdictIsTheSameAtBothEnds` feeds it each case from each side.

| How the far end's facts arrive | |
|---|---|
| Infer them from loss and delay | That is what gave three causes one answer. A starved receiver and a full link look alike from outside |
| Ask the peer when the operator asks | Not built. It needs a request, a timeout and a second's measuring at the peer, and metrics would get nothing |
| **The peer volunteers 32 bits while it is busy** | Chosen. Four flags and two buffer limits, opaque to the lane protocol |

Each cause has evidence of its own, rather than a place in a chain of guesses:

| Cause | Evidence | Rejected |
|---|---|---|
| Short of CPU | The threads' wait on the run queue, from `schedstat` | CPU used against cores allowed, which is blind to a busy neighbour. Drops at the socket, which BBR avoids |
| The host's link | 90% of the interface's speed, or a root qdisc that drops or has a queue at two readings in a row | Speed alone: virtio reports none, and a veth claims 10 Gbit/s while it carries 20 |
| A shared link | Several full lanes in one bottleneck | |
| A faulty path | Loss that no queue, link or socket explains | |
| TCP's buffers | Rate times round trip is 0.3 to 1.2 of the smaller limit | `tcpi_sndbuf_limited` from sock_diag is exact, but only at the sender, and not on a gateway |
| A refusal, from the caller's side | A TCP flow that conntrack holds as unanswered at both ends of the sample | A message from the refusing peer, which would tell a prober what `drop` is meant to hide, and which Nebula would not send |

One CUBIC connection at 40.7 ms on default buffers ran at 747 Mbit/s, which is 0.91 of the 4 MiB limit. With the printed fix it ran at 6.9 Gbit/s
(one run each, on a busy 32-core VM).

A wrong guess: that the buffer rule could stand alone. Eight transfers over a link with no delay, on an overloaded machine, had a round trip of 6.5 ms
made wholly of waiting for a core, and so each had 0.6 of a buffer in flight. The verdict advised larger buffers, which would only have lengthened that queue.
It now gives that advice beside "short of CPU" only from 20 ms.

## Asked once

The tests poll until the verdict is right, but an operator asks once. So we counted 24 single answers (12 at each end) for each network,
with 8 transfers, from 3 s after they began. The machine was busy, and "short of CPU" is left out.

| Network | Right answer | First version, CUBIC / BBR | Now |
|---|---|---|---|
| One link of 80 Mbit/s | shared link | 0 / 21 | 24 / 24 |
| One plain link of 200 Mbit/s, with jitter | shared link | 24 / 24 | 24 / 24 |
| One plain link of 1 Gbit/s | shared link | not run | 24 / 20 |
| One link of 1 Gbit/s that carries super-packets whole | shared link | 0 / 0 | 12 / 21, and 0 / 11 in another run |
| 8 paths of 20 Mbit/s | paths full | 23 / 24 | 24 / 24 |
| 8 paths of 200 Mbit/s that carry super-packets whole | paths full | 23 / 0 | 24 / 0 |
| 8 plain paths of 100 Mbit/s | paths full | not run | 24 / 24 |
| 8% loss on every path | path loss | 24 / 24 | 24 / 24 |

Three changes made the difference, and were not measured apart but for the last. A lane counts as full for 2 s after its queue was seen, since
CUBIC drains it at each loss. Lanes that share with a third count as one bottleneck, since the score of any one pair comes and goes. That let a stray
pause turn 8% loss into a "full" answer 2 times in 24, so most of the busy lanes must now be full, which brought it back to 0.

A starved daemon showed 5 to 35% on one lane or another while TCP resent 0.3% in all, so the verdict often blamed a path beside the CPU. Beside "short of CPU", loss
now counts only if most lanes have it.

Two rows are still wrong, both on links that no wire resembles. On the single link, a quarter of the probes overtook one another, which one queue should not allow;
we did not find why. On the 8 paths, BBR lost 10 to 20% with no lasting queue, probably because a queue of 5 ms holds only two super-packets. The verdict calls that
a lossy path, and its fix names small buffers.

## Counting flows only while someone looks

The sending side has a table of flows and the receiving side has another, in the order guard, but neither counts bytes, and the guard does not know lanes.
Adding counters to both costs memory for half a million flows and writes on every packet, for a command that is run a few times a day. Instead
`laneway flows` installs a table for half a second. At other times the cost is one load of a nil pointer for each super-packet.
Eight transfers ran at 20.2 Gbit/s unwatched and 19.9 while both ends were watched (8 alternating seconds of each, on a busy machine), which is within the noise.

Refusals are recorded where the firewall has already decided to drop, under a lock that a thread only tries, so a flood from one peer cannot make threads queue.

## A recipe that did not work

The first parallel rsync recipe was `split --number=r/8 --filter='rsync --files-from=-'`. It starts eight copies and looks right, and its test showed one
busy lane: rsync waits for the end of its list, and `split` closes and awaits its filters one at a time. The recipes in the manual are read and run by tests for this reason.

## A cause must account for the rate

Three answers were wrong in the same way: each rule fired on a fact that was true, but was not the limit.

| Case | It said | Why | Now |
|---|---|---|---|
| 0.2% loss at 40 ms, 8 CUBIC transfers | "Nothing is lost" | Loss counted from 2%, and a lane's figure covers 0.2 s, in which it loses a packet one time in four | `path_loss`, 32 answers of 32 |
| A writer held to 80 Mbit/s | `one_connection` | It needed only that there was one | "Not known", 16 of 16. The path must be full |
| Small buffers on idle cores | `cpu` | Waking an idle core counts as waiting for it, and "short of CPU" silenced the buffer rule | The cores must be 80% busy, or the quota spent |

Loss is named when the typical flow's rate is within 2.5 times of what TCP's equations give for that loss and round trip. The loss is the median of the last five seconds', over all lanes.
A fading mean was the obvious choice, but it would carry a slow start's or a failover's burst through the range that matches any rate. `cpu` is now given only when nothing else accounts for the rate.

What this gives up: one connection that is held by one core, on a path that is not full, gets "not known". The daemon's CPU time does not tell that from a fast disk.

That rule left the test of `cpu` passing by luck. It starved a daemon on 8 paths of 50 Mbit/s, which the daemon still filled, so the right answer was `paths_full`, and `cpu` came at most once before the queues stood.
With no limit on the paths the starved daemon carries 4 to 5 Gbit/s, and after the first three, 39 answers of 39 were `cpu`.

## One link that looked like several

Once in 8 full test runs, one link of 80 Mbit/s was `paths_full` for 30 s. On busy cores 24 runs of 24 said `shared_link` within 1.7 s, and kept to it. The fault needs idle virtual cores that are slow to wake:
alone on four, while the rest of the VM was overloaded, 5 runs of 6 gave a wrong answer, two of them for 3 s or more.

The router spreads port pairs over its cores ahead of the link. A core that wakes late puts its probes behind the data that came meanwhile, so they are overtaken by up to 5 ms in one queue.
That befell up to 19% of neighbouring probes on idle cores, and under 2% on busy ones. It was not one false proof that is never forgotten, but a steady supply. The scheduler's score gives overtaking −4
for any pair, and arriving together 1 or 2 only for a pair that left within 0.3 ms. False queues also call for more candidates, which makes trains longer and such pairs rarer.

The count now has a tally of its own, with one vote for or against from each train. We replayed recorded probes through each rule, and counted the Summaries that said "one bottleneck":

| Network, 8 transfers | Summaries | The scheduler's score | **Votes** | Votes, however short the queue | Only pairs that left close | Votes, mean of a group's pairs |
|---|---|---|---|---|---|---|
| One plain link, CUBIC | 242 | 207 | 237 | 242 | 234 | 214 |
| One link that carries super-packets whole, CUBIC | 44 | 27 | 43 | 43 | 41 | 21 |
| One link with a queue of 3 ms, both | 83 | 80 | 83 | 83 | 83 | 83 |
| 2 paths with queues of 3 ms, both | 78 | 0 | 1 | 36 | 4 | 0 |
| 2 paths with queues of 20 ms, CUBIC | 42 | 0 | 0 | 5 | 0 | 0 |
| 2 paths with queues of 20 ms, BBR | 47 | 2 | 14 | 14 | 11 | 8 |
| 4 or 8 paths, both | 168 | 0 | 0 | 4 | 0 | 0 |

What got worse is two equal paths under BBR, probably because it keeps both queues at their limit, so that their delays agree. They are now taken for one link 3 times in 10.
Fading means of the votes, and tolerances on the difference in delay, did no better. The scheduler's own score is unchanged, so late cores can still make it move a lane in vain.

The rule was chosen on those same recordings. Later, on a calmer VM, the old rule and the new were both right in 9 alternating runs each, so the lab has not confirmed the gain on fresh runs.
`TestLateCoresDoNotChangeTheCountOfBottlenecks` plants the late cores: the old rule counts one link right after 0 trains of 300, and the new after all.
