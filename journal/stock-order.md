# Order and transparency toward Nebula

## The problem

Three faults were found outside our own lab. Each now has a test that failed at `70a696f`.

| Fault | Test | Before | After |
|---|---|---|---|
| Our made-up keep-alive failed a busy server's SYN-cookie check | `TestBusyServerBehindNebulaResetsNoClient` | 3 of 200 clients reset here, and 64 where it was found | 0 |
| A forced move to a path 20 ms faster | `TestMovesKeepOrderAtANebulaReceiver` | 79 or 80 datagrams reordered at Nebula | 0 |
| The return to the listen port | The same | 79 reordered at Nebula, and 78 of Nebula's dropped here as late | 0 and 0 |
| A recv_error that was not to be accepted moved the tunnel | `TestRecvErrorThatIsNotAcceptedMovesNoTunnel` | 7 moves in 12 s, each a stall of 400 ms | 1 |

Nothing had seen the reordering because the simulation's Nebula is our own data path, whose order guard hid it, and the lab's checks read only Laneway receivers.

## Order

Nebula delivers whatever its replay window admits, so only the sender can help. Everything for a Nebula peer already passed through its pacer in the order of
the counter, so the rule lives there (`plane/migration.go`).

| Move | Rule | Cost |
|---|---|---|
| By choice, or to a new tunnel on another path | The new way's datagrams are held [until a test behind the old way's last is answered](#draining-by-evidence) | A pause of one round trip |
| To a new tunnel on the same path | Held for 5 ms, since only our own threads can have stragglers | The same |
| Forced | The counter skips 8,192, the largest window of any Nebula | Nebula counts that many as lost |
| Off a lossy or narrow path, or after the peer has roamed | The skip, and a hold for the old path's round trip plus four deviations and 5 ms | Both |

A datagram that a thread has sealed for the old way is sent while nothing has left on the new, and dropped after that. That is what ended the
interleaving of two tunnels. The peer's own datagrams overtake each other too when it roams, so before a return our receiver waits at gaps for a moment.

| Option | Verdict |
|---|---|
| Skip at every move | Loses what is in flight, and a return every few seconds would fill Nebula's loss counter |
| Drain until a test on the old path is answered | Exact, but when no reply comes the held datagrams are already sealed, and a skip would put them out of the window too. So the wait was at first by time |
| End the hold by the clock alone | The first version. A parcel whose thread was slow was dropped though nothing had passed it, and a relay's renewal stalled a flow for 60 ms. The hold now ends when the first new parcel leaves |
| Hold data only | A test would go ahead under a higher counter, and push over 1,024 held datagrams out of the window. Messages wait too |

A tail has an old counter, so it must go before the skip. It could then pass an earlier packet of its flow on the slow path, so a forced move that has tails waits to drain first.

Chaos on hosts with two links found one more case, in two runs. Crossed handshakes ended on different links 6 ms apart, before any test had measured
the first path, so the hold was zero and the second tunnel overtook the packets that had waited for the first. An unmeasured path was then given 50 ms.

## Draining by evidence

A hold by time fails when the old path grows longer just then. Chaos met that once in an hour, and adding 80 ms at a return reordered about 270 datagrams at a real Nebula.
Ten were reordered once as a tunnel left its relay. [Labelled tests](nebula-probes.md) made the exact wait possible: a reply of the right length proves that all before it has been read.

| Simulated case, 80 ms added as the move begins | Datagrams late at 4,000 a second, before | After |
|---|---|---|
| The return to the listen port | Up to 211 | 0 |
| A new tunnel on a faster path, which is the case of crossed handshakes | 10 | 0 |
| From a relay to a direct path | 8 | 0 |

| Question | Option | Verdict |
|---|---|---|
| What is held | Packets before sealing, so that a skip can follow | It needs a second hold for relay frames, and an order between the release and the sending threads |
| | Sealed datagrams, sealed again after a skip | Loses nothing more, but unseals our own output for a rare case |
| | Sealed datagrams, dropped if no answer comes in 400 ms | Chosen. The path is then dead, and would have lost them too |
| A lost test | Send another | Its counter is above all that is held, and over 1,024 held datagrams would fall out of the window |
| | Seal four ahead of the held data, and send them one at a time | Chosen. Those not needed count as lost at Nebula, three at most |
| A peer that roams | Drain | Its old address is usually dead, so each roam would cost 400 ms. It is a forced move |
| A replaced tunnel that never answers | | Its own counter skips, on the new path. Nothing held is dropped |

Two things went wrong on the way. The watch took the hold for the peer's silence, so it now sleeps through a drain. And the reply from the listen port waited in our own resequencer for
the slow path's datagrams, which began a search and lost 940 datagrams; a test reply now passes a gap.

Frames through a Laneway relay have no legs, so a hop's move could reorder them for a Nebula beyond. The relay now waits at gaps for 100 ms after a hop's source changes, and drops a frame that is later still.

## Nebula 1.12

Two assumptions fail in its source. It could not be built here, so neither fault has been seen, and only `internal/plane/migration_test.go` checks the changes.

| Assumption | Option | Verdict |
|---|---|---|
| A test's reply shows that earlier data was delivered. 1.12 replies at once, and delivers at the end of its read batch. With several routines, the new path's data could pass it | Send a second test after the first reply, which must fall in a later batch | Exact, but doubles the pause of every move, with every release |
| | Hold for 5 ms after the reply | Chosen. A routine that is kept off its core for longer than that and a round trip can still be passed |
| A skip of 8,192 clears the window. That is now the window itself, and an unreleased branch grows it to 65,536 by default, or 2^20 at most | Skip 2^20 | Each failover would add a million to the count of lost packets at every Nebula |
| | Skip 65,536 | Chosen. A straggler is then eight windows of 8,192 late, and that branch grows its window only for one of up to four. A `replay_window_max` above the default is not covered |

## A failure that was Nebula's own

`TestIdleRelayedPairOutlivesTheRelaysNewTunnels` once failed with both Nebulas 1.9.5 declaring their tunnel dead, 4 s after our relay had closed its old tunnels. The relay was the obvious suspect,
but 84 runs on that seed passed, and so did 40 with other delays before the call back. The time gave it away: 21 s after the pair met is two checks and a pending deletion. When two Nebulas' handshakes cross, each can end with
a different primary, and an idle one then deletes the tunnel that the other uses. With the call back timed to cross, 7 runs of 30 failed behind our relay, and 3 of 30 in a fleet of Nebulas alone, where nothing was renewed.
A relay cannot see inside the pair's tunnel, so the test now turns `punchy.respond` off, which also leaves the pair one less way to recover.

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
