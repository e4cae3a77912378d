# Our call stranded a Nebula behind a 1.6.1 relay

**Found by** a rerun of `vrelay-renewal-behind-old-relay-cuts`, a script of the `vrelay` tester, a model. Promises N1, O13.

**How it showed.** A Nebula renewed its certificate while we sent to it through a 1.6.1 relay. In 3 fleets of 8 it could send nothing more for as long as was watched, up to 40 s. Its restart could do the same.

**Cause.** On the Nebula's new hop, 1.6.1 makes the entry at the first request but answers only the second, 0.2 s later. In 1.10 and 1.11, a handshake that comes between the two
marks the entry as made, with no index to send to. Nebula then sends with index 0, and never asks again.
By reading, a Nebula caller can do that too. But b7a7fb0 passes the test: it is a regression from when we began to [call for a second without asking](pause-behind-a-nebula-relay.md).

**Fix.** Such a call follows a copy of our response for that way, which has the relay answer the far host. It goes only to a relay that may be 1.9 or older, for a Nebula that has been heard since our last request.

**Wrong guess.** It was first seen on a busy machine, but load plays no part. It takes Nebula's checks of its two tunnels to be 0.5 to 1.5 s apart.

**Not chosen.** A response before every call. After a request of ours that was lost beyond the relay, 1.6.1 would take the far entry for made, and never ask for it again.

**Left.** The renewal still [loses 1 to 2 s](pause-behind-a-nebula-relay.md), until the way is asked for.

**Test.** `TestCallDoesNotStrandANebulaThatAwaitsAnOldRelaysGrant`, in `e2e`.
