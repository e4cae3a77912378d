# A lost close muted a Nebula for over 3 s

**Found by** CI, on a machine with a load of about 100: `TestPromisesHoldInChaos`, seed 358575565, at eef16a9b.

**How it showed.** A tunnel to a 1.9.5 was replaced after a partition. Three seconds later its datagrams stopped arriving, for 3.02 s, though they kept to one sound path. They came again when its log had our close of the old tunnel, 6 s after the handshake.
Our path to it was overflowing all that time.

**Cause.** Nebula may go back to a replaced tunnel, and [we drop what it sends on one that we have closed](closed-tunnel-takes-the-top-rank.md). A close is one datagram, and was repeated only every 2 s. So two losses broke the promise.
That run has no record of the closes themselves. A test that drops three of them shows the same stall.

**Fix** (`mesh/retire.go`). For its first 6 s, such a tunnel is looked at every 250 ms. The close is repeated whenever data has come that Nebula must have sent after the last one was due. The same three losses now cost 1.4 s.

| Wrong guess | Why not |
|---|---|
| The machine's load alone | The stall ended with the close, to the second |
| A relay entry kept the old tunnel open for its 6 s | That Nebula was no relay |
| Dropped data does not count as heard, so nothing repeats the close | It does count |
| A test with a check each second | Nebula then comes forward again by itself after 1 s, so it passed without the fix |

A tester read that the quicker looks could then end a tunnel 250 ms after a late close, with its data still on the way. It now always receives for 2 s after one. That was not shown on real daemons, and has no test of its own.

**Not chosen.** [Confirmed closes](../confirmed-closes.md) for every replaced tunnel would add a recv_error and more copies to each renewal, and hold up relay requests.

**Test.** `TestNebulaThatGoesBackToAClosedTunnelSoonHearsOfIt`.
