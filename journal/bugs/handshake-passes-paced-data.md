# A renewal's handshake passed data that Nebula 1.6.1 then dropped

**Found by** the `audit` tester, a model. Script: `audit-renewal-loses-at-nebula-161`.

**How it showed.** Bursts of 300 datagrams to a direct 1.6.1 lost 689 in 30 renewals, with no drop counted.

**Cause.** 1.6.1 ends its tunnel as it reads message 1. The gate shuts first, but what had passed it was still in the pacer, and the handshake was sent around that.

**First attempt.** The handshake joined the pacer's queue. That still lost 206, which threads had read and were sealing.

**Fix.** It waits for those threads to take their counters, and then takes the next place in the tunnel's own order. The script loses none.

**Cost.** A Nebula up to 1.9 counts one lost packet for each such message 1, on a tunnel that is about to end. The handshake waits for the pacer, 60 ms at most.

**Test.** `TestAHandshakeFollowsTheDataThatHasPassedTheGate`, in `internal/plane`.
