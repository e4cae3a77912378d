# Keeping a flow in order when it changes lane

## The problem

A flow must change lane: off the base when it turns heavy, off a shared path, off a dead one, to a new key. The old lane may be 40 ms
slower than the new. Nothing may arrive out of order, a move by choice should lose nothing, and an MTU tuned for Nebula must still fit.

## Options

Only the last was built. The others were worked through on paper, and each failed on a case.

| Option | Why not |
|---|---|
| The sender names a slot in the header's 16 spare bits, and the receiver keeps an array | Two heavy flows in one slot stay stuck together, and giving a flow a new slot breaks its guard. 65,536 slots for each of 900 peers still need eviction. A stock sender needs a table by 5-tuple anyway |
| No receiver state: the sender pauses a flow until the old lane is acknowledged | Airtight and simple, but it costs a round trip of silence and then a burst: 12 MB at 2.5 Gbit/s and 40 ms, into a path that has just been chosen for having no queue |
| A fence between whole lanes | Holds up every flow of the new lane for one flow's move |
| Wait for a pause in the flow | Bulk flows do not pause |
| **A generation in the counter, a guard for each flow, and a marker** | Built |

## What was built

The stamp alone gives safety, and the marker only saves loss. That split is the point: any timer or bound can give up waiting, and the
worst result is a dropped straggler. The sender never pauses. The receiver holds for the difference in delay, not for a round trip, and its
burst goes into the local kernel and not into a path.

The move is made by the thread that reads the flow's next packet. It seals the marker on the old leg and the packet on the new one, so no
other thread ever touches a flow's state, and there is no "lane and generation as one atomic word" to get wrong.

The wait rides in four bits of the subtype, because only the sender knows whether the old path is dead (0), lossy (about a round trip,
as the marker may be lost) or clean (250 ms, as a busy receiver is then the only risk).

**Epochs.** Generations are counted for the whole process, so they keep rising across base tunnels, and only a restart needs an epoch. The
responder's fits in its offer. The initiator's cannot be in message 1, which must be Nebula's bytes. Hiding it in the low bits of Time
gave too few bits. A control message reaches another thread than the data, and would lose the race for the first packet. So two
datagrams open the base's first leg with it, ahead of the data on the same socket.

**The floor.** A forgotten flow leaves a floor for its peer. Sequence numbers of different legs cannot be compared, so the floor is compared
by generation, and an unmoved flow keeps taking the current one. Without that, a flow that the receiver had evicted would be shut out for good.

## What went wrong

- **Stock tunnels were ranked by whose data came first.** With crossed handshakes Nebula sends on one tunnel for 3 ms and then on the
  other, and a faster path reversed them: 1 seed in 200 of the simulation. First data from another port pair within 100 ms is now dropped.
- **Markers ran out of time behind each other.** The old leg's thread delivered a flow's whole backlog at its marker, so the next flow's marker
  waited past its limit: 32 late drops in a run at 2 Mpps. The backlog is now handed to the new leg's thread.
- **A dead run's late tunnel could outrank the restarted peer's** for good, and runs held for a removed peer outlived it. Review found
  both; no run had.
- **Nebula sends on a new tunnel straight after its reply**, and up to 72 packets arrived while we were still verifying that reply. The plane
  now keeps the last 512 datagrams for unknown indexes, and delivers them before it publishes the index.

## A path that only stalls

A path that stood still for over 100 ms was left as a dead one. That move waited 2 to 30 ms for the old leg, and its resent tail passed the rest, so what then arrived was dropped as late.
On an emulated kernel that cost 269 packets of 54,426.

- A move off a failed path now waits until its oldest unacknowledged datagram is 215 ms overdue. The price is that UDP pauses for about 0.2 s when a path dies, where it paused for 0.1 s.
- A tail that comes by another path waits at the gap before it, until nothing has come to fill that for 200 ms.
- A wait does not run out while datagrams that arrived in time are unread, for up to 5 s. That replaced an estimate of the receiver's lag.

`TestPathThatIsLeftWhileItOnlyStallsLosesNothing` holds a lane's datagrams for 150 ms. It failed in 9 of its 9 cases before the change, and passes in all. The three parts were not measured apart.
