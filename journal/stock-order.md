# Order and transparency toward Nebula

## The problem

Three faults were found outside our own lab. Each now has a test that failed at `70a696f`.

| Fault | Test | Before | After |
|---|---|---|---|
| Our made-up keep-alive failed a busy server's SYN-cookie check | `TestBusyServerBehindStockResetsNoClient` | 3 of 200 clients reset here, and 64 where it was found | 0 |
| A forced move to a path 20 ms faster | `TestMovesKeepOrderAtAStockReceiver` | 79 or 80 datagrams reordered at Nebula | 0 |
| The return to the listen port | The same | 79 reordered at Nebula, and 78 of Nebula's dropped here as late | 0 and 0 |
| A recv_error that was not to be accepted moved the tunnel | `TestRecvErrorThatIsNotAcceptedMovesNoTunnel` | 7 moves in 12 s, each a stall of 400 ms | 1 |

Nothing had seen the reordering because the simulation's Nebula is our own data path, whose order guard hid it, and the lab's checks read only Laneway receivers.

## Order

Nebula delivers whatever its replay window admits, so only the sender can help. Everything for a Nebula peer already passed through its pacer in the order of
the counter, so the rule lives there (`plane/handover.go`).

| Move | Rule | Cost |
|---|---|---|
| By choice, or to a new tunnel on another path | The new way's datagrams are held for the old path's round trip plus four deviations and 5 ms | A pause of that length |
| To a new tunnel on the same path | Held for 5 ms, since only our own threads can have stragglers | The same |
| Forced | The counter skips 8,192, the largest window of any Nebula | Nebula counts that many as lost |
| Off a lossy or narrow path | Both | Both |

A datagram that a thread has sealed for the old way is sent while nothing has left on the new, and dropped after that. That is what ended the
interleaving of two tunnels. The peer's own datagrams overtake each other too when it roams, so before a return our receiver waits at gaps for a moment.

| Option | Verdict |
|---|---|
| Skip at every move | Loses what is in flight, and a return every few seconds would fill Nebula's loss counter |
| Drain until a test on the old path is answered | Exact, but when no reply comes the held datagrams are already sealed, and a skip would put them out of the window too. So the wait is by time, and a queue that grows at that very moment can still reorder a return |
| End the hold by the clock alone | The first version. A parcel whose thread was slow was dropped though nothing had passed it, and a relay's renewal stalled a flow for 60 ms. The hold now ends when the first new parcel leaves |
| Hold data only | A test would go ahead under a higher counter, and push over 1,024 held datagrams out of the window. Messages wait too |

A tail has an old counter, so it must go before the skip. It could then pass an earlier packet of its flow on the slow path, so a forced move that has tails waits to drain first.

Chaos on hosts with two links found one more case, in two runs. Crossed handshakes ended on different links 6 ms apart, before any test had measured
the first path, so the hold was zero and the second tunnel overtook the packets that had waited for the first. An unmeasured path is now given 50 ms.

## Tails stay, and the chase goes

[The chase](long-timeouts.md#chasing-the-tail) sent a flow's last datagram again with no failover. It unsealed our own ciphertext to read TCP's numbers, kept the last
acknowledgement in the order guard, and its `futile` count let one write to a filtered port move a tunnel. It could not stay in a transparent tunnel, so its gain was not measured again.
It had been the first of three steps that took stalls toward Nebula from 24 in an hour of chaos to 5.

That has a price. In one chaos run of 150 s, a curl to Nebula stalled for 7.1 s, though the tunnel had left the bad path after 1.1 s: its retries at 1.3 and 3.4 s were lost on the new path, which had no fault.
A lost acknowledgement of Nebula's is no longer drawn out again either, so `TestLostAcknowledgementDoesNotWaitForTCPsTimeout` keeps only its Laneway case.

Tails at a failover read no TCP header, and gain by themselves. With TCP's timeout at 20 s:

| Peer | With tails | Without |
|---|---|---|
| Laneway: one byte; its acknowledgement | 70 ms; 85 ms | Over 3 s |
| Nebula 1.6.1 and 1.11.1: one byte | 340 and 348 ms | Over 3 s |
