# Proving a change of tunnel with a Nebula

## The problem

A Nebula's tunnels share no counter, so nothing orders one's data against another's. Each earlier fix decided by age when the old tunnel's data must be gone, and a paused relay outlasts any age.

| Rule | What broke it |
|---|---|
| Data on an older tunnel over 1 s after the change is a return | [A pause of 3 s](bugs/paused-relay-reorders-from-nebula.md) |
| Nebula is made to refuse a tunnel's stragglers if it had data in the last 5 s, or for the skip 2.5 s | [A pause of 12 s](bugs/change-of-tunnel-reorders-at-nebula.md) |
| One test makes it refuse them | [Its loss](bugs/straggler-on-a-replaced-tunnel.md) |
| A closed tunnel needs care only on a pool port | A close through the slower of two relays |

A *way* is a direct path or a relay. Each keeps its own order, so only data on different ways is in doubt.

## To a Nebula

`mesh/nebula/fence.go` remembers each former primary whose data is not known to have arrived, with its way. One that has ended leaves only its close, which is also on disk for the next daemon.
It is forgotten when a later test on that way is answered. If the primary takes another way first, data waits at the gate. Meanwhile that way is sent four tests above the old window, or four closes, in each round.

| What ends the wait | Why |
|---|---|
| The old tunnel's reply, or a recv_error for it | That is the proof |
| Two answers on the primary, each behind a round | The reply may take the dead relay, and no recv_error passes one. Twelve copies are then ahead of the data, all of which a loss of 30% takes once in two million times |
| Six rounds with no answer, in about 2 s | Only the way back may be dead |

## From a Nebula

Data on a tunnel that Nebula has left, by another way than the top tunnel's, takes the top rank only above the counter of a test's reply. That test must have left after the top tunnel's latest data came.

| Option | Outcome |
|---|---|
| Never believe a relay that was left for silence | By reading: Nebula does go back to it, and would be muted until its next check |
| Believe it if it lasts 100 ms while the top tunnel is silent | By reasoning: a sparse flow is that silent |
| One proof for each replaced tunnel, from the reply to its drain or fence | Built. One pause of three still reordered 75 datagrams. A trace showed 1.11.1 going round three open tunnels, so that the stalled one was not the older |
| A proof that any later data on the top tunnel makes void | Chosen |

A new tunnel on another way also waits for what the old one may have in flight: about its round trip. A flat 100 ms for direct paths stalled an older test for that long.

## Cost

A new tunnel that follows unproved data on another way begins one round trip later, or two through a relay. A Nebula that goes back by another way loses a round trip of data, or a sparse flow's first packet.
The closes of a peer that has gone are kept for 10 minutes or more, in about 300 bytes and with no timer.

## What is left

- After an upgrade or a restart, an ended tunnel's close goes twice ahead of the data, which does not wait for an answer. An upgrade forgets a former tunnel that still lives.
- What an unanswered drain has sealed for the new tunnel follows the first round at once.
- [Two cases on one way](bugs/closed-tunnel-takes-the-top-rank.md#what-is-left) put the same datagrams on the wire as a sender that is in order.

## Chaos

`audit-chaos` ran on 20 fresh seeds with this and [the rule for streams](ending-a-stream.md), three at a time on four cores. Seeds 9101 to 9110, with gentle faults, found nothing.

| Seeds 9201 to 9210, with any fault | Seen |
|---|---|
| 9203 | [A Nebula's late fragments](bugs/fragments-pass-their-flow.md), since fixed, and a swapping path's own reordering at a Nebula |
| 9202, 9203, 9204, 9208 | TCP segments lost, with `window_queue` drops at their senders. Whether those paths were full was not traced |
| 9201, 9206, 9208 | Stalls of over 3 s. Only 9206 was compared, and stalls as long without these changes |
| 9207 | One datagram dropped as `lost_head` as its receiver upgraded. By reading, a packet that has come in part is not handed over. Not traced |

## Later seeds

| Seed | Seen | Cause |
|---|---|---|
| 9202 | `window_queue` drops after an upgrade | [The window was not handed over](bugs/upgrade-shrinks-a-window.md). Fixed |
| 9206 | A Nebula's fragment passed its first | [Fixed](bugs/fragments-pass-their-flow.md) |
| 7105 | Loss to a Nebula at a renewal | [A slow thread's batch](bugs/renewal-drops-a-slow-threads-batch.md). Fixed |
| 7109 | The last 29 kB of a burst were lost as its receiver upgraded | It fits [a super-packet that had come in part](bugs/upgrade-loses-half-a-packet.md), which that build did not hand over |
| 9208 | After a close, 38 of a relayed Nebula's packets came 0.2 s late | They fit Nebula's own queue during a handshake. The checker cannot see a relayed handshake, so it does not excuse them |
| 7002 | `window_queue` drops through a relay | A logging build showed a level 30 ms of delay that passed for a queue. In 6 s the window fell from 171 to 68 kB, and the rate by less than the 1.5 times that `rerouted` needs. Not fixed |
| 7013, 7113 | 1 and 17 datagrams lost as a path grew 100 ms longer. In the second the sender was also paused | The lane failed over. Its wait runs from the oldest unacknowledged datagram, so the newest had only 32 and 2 ms. Not fixed |

For the last, a wait of 128 ms after every failover was tried. It failed `TestAnswerThatWasOnceLateDoesNotSlowASearch`, and two simulations did not show the loss.
The next to try is in the receiver: wait until 150 ms after the flow's last delivery. That costs a dead path little, but does not cover the paused sender.
