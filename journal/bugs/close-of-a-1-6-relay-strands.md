# Open: closing the tunnel to a Nebula 1.6.1 relay strands its later Nebulas

> **Open: traffic stays down.** `laneway close` of a 1.6.1 relay cuts its Nebulas off for 20 s.

**Found by** a tester, a model. Promise N1.

**How it shows.** After `laneway close` of such a relay, relayed Nebulas of 1.9.5 and 1.11.1 are cut off for 17 to 20 s, in 5 runs of 5. They log `Existing relay mismatch`.

**Cause.** At a close, 1.6.1 drops the far hosts' entries too, and does not tell them. Our next request makes new ones, whose indexes [a later Nebula refuses](calls-cross-at-a-1-6-relay.md).
It asks for its own again only once its tunnel to us has timed out. A clean restart costs only 2 to 3 s, as that closes the relayed tunnels first.

**A failed attempt: closing them first here too.** The gap fell to 1.3 s or less. But both ends then call at once, and the Nebula sends what it has queued behind later packets: 4 to 32 were out of order in 4 of 6 runs with traffic both ways.
That held whether we ended those tunnels at once, or only sent their closes and then called as for a lost relay. Two of the four had a 1.9.5 relay, which we cannot tell from 1.6.1, and where a close harms nothing today. It was not kept.

**Not tried.** To send the relay no close. By reading, its next frame would draw a recv_error, which does the same.

**Test.** `TestRelayedNebulaResumesAfterTheOldestRelayIsClosed`, in `e2e`, is the expected failure.
