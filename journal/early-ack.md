# Early acknowledgement

## The problem

On a long path the network had ceased to be the limit. At 40 ms one connection got 0.6 to 0.7 Gbit/s, which is Linux's 4 MiB of send buffer in each round trip.
240 files of 10 kB to 8 MB took a mean of 300 ms, where two round trips and one path's rate need 122. Each began at ten segments, and HyStart ended a fifth of their slow starts.
Yet a lane's window already knows its path's rate, and paces any burst. A trial that acknowledged at the sender's daemon, on a path that lost nothing, was ten times as fast.

## Who keeps the promise

| Option | Why it lost or won |
|---|---|
| The stream keeps it, as the trial assumed | A stream drops from its queue, gives up when it is futile, ends with its peer's epoch, and skips a flow's first 24 KiB. Each would need an exception and a drain. And its Ack comes from the far daemon, so the far kernel's drops, and that daemon's crash, would lose promised bytes too |
| Both daemons keep it, in turn | The receiver would need its own retransmissions, drain and list of connections. Two crashes would matter, not one |
| End TCP in each daemon | Every connection ends at a crash or an upgrade, and `connect` and `close` change their meaning |
| **The sender keeps a copy until the reader's own TCP acknowledges it** | Everything between the two may lose anything, as it could before. It costs one copy of each byte, and a small retransmitter |

So package `promise` sits at the device, and the pipeline has one call. Failover, renewal, a fallback to Nebula and the receiver's restart needed no code at all.
The stream's only part is `Room`: how much should wait in it. That becomes the window which the local TCP is offered, and while someone asks, the stream's queue drops nothing.

## The cases

| Case | What is done |
|---|---|
| The reader's window | It starts at 64 KiB and doubles in each round trip, so the receiver's daemon holds what lies beyond. It grants that as a credit, and acknowledges nothing |
| Where the credit goes | In the inner urgent pointer. The window field stops at 8 MB with the usual scale, and the options are full with three SACK blocks. A host that does not know it ignores it, so nothing is negotiated |
| A slow reader | A connection may owe 8 MiB, or what its reader took in four round trips. Then its window closes. A closed far window is only asked about, and nothing is sent again |
| Memory | A byte is copied before it is acknowledged. With no room it passes unacknowledged, as ordinary TCP |
| A segment that the far kernel drops | A flow arrives in order, so a hole below a SACK block is a loss, and goes again at once |
| A stream that is given up | After a timeout 509 bytes go again. If just those are acknowledged, all the rest follows in slow start. Any other progress means that the bytes were only late. So a needless timeout costs 509 bytes, and not 100 MB |
| Data both ways | An acknowledgement bears its sender's next sequence number, which may be megabytes beyond the window, and Linux would drop it. An echo server would deadlock. So it is renumbered, and what is held leaves with the latest acknowledgement and window |
| Timestamps | Held and repeated data bears the latest, or PAWS would refuse it |
| ECN | The lane answers to the mark. One echo lasts a real round trip, which is hundreds of the local TCP's, and each would cut its window. So ECE is hidden, and CWR set |
| FIN | It is never acknowledged early. The local TCP is shown a closed window meanwhile, so it repeats the FIN without giving up |
| The sender's reset | It waits behind what was promised, unless the reader takes nothing for 2 minutes |
| The reader's reset | The local kernel judges it. An acknowledgement follows, which a closed socket answers with a reset of its own |
| Outside a stream | Nothing would answer to congestion, so at most 96 KiB are promised |
| Connections older than the switch or the process | `inet_diag` gives their window scales |
| MPTCP, signatures, Fast Open, accurate ECN | Any unknown option or flag leaves the connection alone |

## A crash

The reader's TCP then has a gap that nobody can fill, and no FIN passes it. So the stream cannot end cleanly, by construction.
But it need not end at all: a client whose whole request was acknowledged has no timer running, and would wait for its answer for ever.

The receiver could notice its peer's new epoch, but it does not know of bytes that were promised and never sent. A lease for each connection would cost the round trip that short files gain.
So the sender lists the connections that it owes in a mapped file, with one store to memory for each acknowledgement. The next daemon resets their local ends, and draws an acknowledgement from each far end, which the local kernel answers with an exact reset.

## What the property tests found

Two modelled TCPs, as strict as Linux, run through 3,000 seeded worlds with losses at the device, the path and the kernel, given-up streams, stopped readers, little memory, reloads, upgrades and crashes. The first run on real daemons was already byte-exact. These were not seen there:

- The closed window that keeps a FIN alive also kept the local TCP from repeating bytes that had never been promised. It now closes only once all are.
- The timeout followed a smoothed round trip, which includes a stopped reader's time. After a stop of 20 s each later loss waited 40. It now follows the least round trip.
- The packet that draws the far end's acknowledgement after a crash claimed all that had been given to the local kernel, which may have dropped some. A FIN was acknowledged that had not arrived.
- A far end that was heard but could not hear kept the connection from timing out.
