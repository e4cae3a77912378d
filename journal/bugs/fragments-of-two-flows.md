# Two flows of fragmented UDP lost most of their datagrams

**Found by** the `packets` tester, a model. Script: `packets-fragments-of-two-flows`. Promises C2, C4 and N1.

**How it showed.** One thread sent 32 kB datagrams from two sockets at 200 Mbit/s, with no fault. 10,646 of 16,000 were lost, though every
fragment arrived and no drop was counted. Afterwards the receiver reassembled nothing from anyone, as the remains had filled `ipfrag_high_thresh`.
Toward a Nebula 2,485 of 8,000 were lost.

**Cause.** Linux gives an IPv4 datagram up if over 64 other fragments from its source pass between two of its own (`ipfrag_max_dist`).
Laneway keeps order only within a flow, and mixed two flows' fragments in four ways:
1. A batch ended inside a datagram, and another queue's batch went next.
2. A worker caught up with the kernel in mid-datagram, and found the queue empty.
3. Lanes are read by different threads, in batches that ignore datagrams.
4. A fragment sat in an open run while other flows' were written.

**Fix.**
- The guard gathers the fragments of a lane's datagram, if they come in order, and writes them back to back under a lock for their peer. It sits
  behind the order check, so moves and holds need nothing new. Whatever else the flow delivers, or 100 ms, ends the wait: the rest may have taken
  another gateway. Nothing is reassembled or dropped. This mends all four, for older senders too.
- A Nebula receiver cannot gather. So the sender keeps a datagram's fragments in their queue until it has the last, for up to 20 ms, and they join one batch.
  Fragments from Nebula are written at once.

**Tried first.** The reviewer advised mending only the sender, unless the script still failed. Cause 3 is there by design, so both were done.
The first fix at the sender only let a batch run on to the end of a datagram. That left cause 2, and a Nebula receiver still lost 1, 4 and 2 of 8,000
on three busy cores. With the wait it lost none in three runs.

**A fifth cause** was found by the `verify2` tester, a model (`verify2-cap-mixes-fragments-to-nebula`): any rate cap serves flows in turn, a fragment at a time, and 80 flows
to a Nebula lost 90%. A datagram's fragments for a Nebula take one turn, of up to 50 ms of the rate, and are dropped together. `TestACapDoesNotMixFragmentsForNebula` shows it.

**Rejected.** Gathering in front of the guard, for each leg: runs that the guard releases after a move would have passed the lock.
Setting the sysctl: it is the host's, and protects against wrapped IDs.

**A loss of one datagram** on a busy machine fits [a network that reorders](veth-reorders-beside-rps.md).

**Cost.** Fragments are copied once more. A gateway forwards a datagram's fragments only when it has them all, and a part of one up to 120 ms late.

**Tests.** `TestLanesDoNotMixTheFragmentsOfTwoFlows`, `TestBatchesForNebulaDoNotMixTheFragmentsOfTwoQueues` and
`TestFragmentsDoNotWaitLongForOneThatNeverComes`, in `internal/plane`.
