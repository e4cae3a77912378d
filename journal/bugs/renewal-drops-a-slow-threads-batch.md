# A renewal with a Nebula dropped what a slow thread had begun

**Found by** a developer, a model, with seed 7105 of `audit-chaos --faults gentle,gentle,pauses`.

**How it showed.** 18 packets to a Nebula 1.9.5 were lost as their sender renewed its certificate. The record of the wire shows that they never left.

**Cause,** by reading, and repeated in a unit test. A thread had taken them for the old tunnel as the new one became primary. The new tunnel's datagrams waited for such a thread until 5 ms after the last send.
The gate had been shut for longer, so they did not wait at all, and the old tunnel's batch was dropped as `late` to keep the order.

**Fix.** They wait until every batch that was begun on the old tunnel has been passed on, by its counter and not by a time. A forced move still does not wait.

**Rejected.** Counting the 5 ms from the change: a thread on a busy core is away for longer.

**Cost.** A change of a Nebula's primary takes each queue's lock once.

**Tests.** `TestNewTunnelWaitsForWhatASlowThreadHasBegunOnTheOld`, in `internal/plane`. `TestTwoTunnelsToANebulaPeerAreNotInterleaved` required that drop after 10 ms, and now requires every packet, in order.
