# Ending a stream

## The problem

A flow that left its stream took a new generation with no Wait and no Marker. The receiver drops whatever a later generation has passed, so it dropped all that was on another lane, or in another socket.
[Four scripts showed it](bugs/stream-ends-ahead-of-its-data.md), by four of the ways in which a stream ends: for memory, after TCP's second timeout, at a reload and at an upgrade.
Five places changed a flow's generation, each with its own idea of the wait. There is now one, `writer.move` in `plane/generation.go`.

## The options

| Option | Verdict |
|---|---|
| A Wait and no Marker | By reasoning: each end would stall the transfer for the whole wait, and a short one does not cover a stripe |
| An ordinary Marker | It follows one leg. A stripe has others, and so has a stream that has just changed lane |
| End only when all is acknowledged | A busy stream never is |
| Send the Marker when all is acknowledged | Needs no change on the wire, but holds the flow for a round trip. Streams end for memory just where Acks wait for tenths of a second |
| A last record in the stream | Exact, and repaired like any other. But 0.2.0 would count it as malformed, and wait out the whole Wait |
| A Marker that gives the stream's length | Chosen. The receiver keeps it until that many bytes have come. 0.2.0 ignores the length, and fares as it did |

A stream that ends by choice also goes on repairing. Before, one lost chunk took everything behind it, since a receiver never skips a gap. Its queue is shared among its legs, as all of it would overflow one.

A stream that is given up may never reach an end, so it has no Marker. Its flow waits for the difference between its lanes' delays, and until the receiver has read its sockets.
That delays the retry by 2 ms, where three older tests wanted it at once. To spare it, a flow was kept on the one leg that had all its unacknowledged data, with no wait.
It then waited as long at the gap in that leg, so this was deleted. Those tests put the same datagrams on the wire as a paused receiver is sent, and now allow the 2 ms.

## Cost

Such a Marker is 8 bytes longer. A stream's memory is freed as its Acks come, and not at once.
An upgrade hands over nothing for repair, so a chunk that is lost just then holds its transfer for the Wait, 256 ms on most paths.
