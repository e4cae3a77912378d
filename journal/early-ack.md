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

## What it gains

A quiet 32-vCPU VM, CUBIC and default buffers, three seeds in turn.

| | Off | On | Target |
|---|---|---|---|
| One connection at 40 ms, unshaped, Gbit/s | 0.67, 0.68, 0.68 | 8.9, 9.5, 9.9 | 4 |
| 240 files, mean ms, with the [larger first window](first-window.md) | 207, 206, 204 | 146, 141, 144 | 150 |
| One striped connection, 8 × 500 Mbit/s at 150 ms: the first half second at 80% ends after, s | | 4, 3.5, 5 | 3 |

On four busy vCPUs the first was 0.7 and 5.6, and the files took 298 and 153 with the usual first window. With BBR, once, they were 0.57 and 4.9, and 208 and 148.
On a LAN, where it promises nothing, one transfer and eight were within the noise of the switch off.

**The striped case is missed**, and goes on swinging between 15 and 120% for some seconds. The guess was the limit on the debt, which follows the reader's rate a round trip late. With 250 MB allowed from the start it was no quicker, and lost up to 19% on a path where it had lost up to 8.
The first 1.5 s carry under a tenth of the capacity, while the lanes open and each starts its own window. That was not traced further.

## In a crowd

At 900 hosts, with the switch on everywhere, scenes took 1.28, 1.22 and 1.33 times their limit, as without. But frames took 3.76, 2.72 and 2.52, against 1.38, 1.37 and 1.70, and up to 1,218 of 1,788 jobs stalled.
With 150 hosts on four cores, the last hosts to finish had sent 60% of their promised bytes again, and their streams had dropped as much.

Five guesses were tried in turn, and none moved that share below 45%: the rule that drops what keeps a retransmission waiting, a backlog sized by a window that does not pace trains, timeouts while the stream had a backlog, making no promises in a crowd, and giving a stream up for its age.
Each could drop or repeat promised bytes, so all are kept. The cause was that a stream counted as fed for 1 s after it was asked for room, and a connection that only waits asks at its timeout, a little over 1 s. With 3 s, 29 kB of 15 MB went again, and frames took 3.06, against 2.98 with the switch off and 4.58 before.

That was one run, and **it was wrong**. At 900 hosts, on a VM of 32 vCPUs that ran nothing else, frames alone then took 4.71, 1.95 and 4.60 times their limit, against 1.92, 1.31 and 1.32 with the switch off.

A trace showed why. A render host learns of the crowd from its filer's reports, 0.4 to 3 s after it has begun. By then each connection had been promised 0.5 to 0.9 MB, within 30 ms, which is 5 to 10 s of its share.
Its first packets cross outside a stream, just as the trunk overflows. What replaced one then waited behind all the rest, and the reader got nothing.

So promises begin only once the peer has shown room: 32 KiB within a round trip and a half, or eight prompt rounds in a row for a connection with a small window. That lasts 30 s, for all connections to that peer.
These are 120 hosts on four busy vCPUs, whose cores were the limit, with two seeds:

| | Jobs of 228 that stalled | Longest stall, s | % dropped |
|---|---|---|---|
| The switch off | 14, 14 | 5.3, 7.3 | 9.7, 7.7 |
| On, as it was | 64, 1 | 12.4, 3.5 | 9.6, 7.5 |
| A stream's backlog follows its measured rate, from 24 KiB (`experiments/windows/backlog-by-measured-rate.patch`) | 19, 3 | 7.3, 6.6 | 8.4, 18.9 |
| **No promise before the proof** | 1, 0 | 5.6, 2.2 | 6.8, 5.8 |

At 900 hosts, on the quiet VM and in turn, frames then took **1.29, 1.29 and 1.25** times their limit, against 1.57, 1.26 and 1.25 with the switch off. One or two jobs stalled, against 17, 0 and 0.
The 240 files took a mean of 145 and 147 ms with the proof, and 144 and 149 without.
The proof adds a round trip or more to a first transfer. The striped case was run once with it, on four busy vCPUs, and first reached 80% after about 5 s. The quiet VM's figures above are from before it.

## In the chaos

Three runs of 90 s with `--set lanes.early_ack=true --round-trip 20ms --hosts 5 --path-mbit 20 --real-clients`, before the changes for crowds. Of 2,468 transfers none had a wrong byte or ended cleanly short. 14 were reset, each by the kill of its sender's daemon.
All three runs failed promise 4 in other ways: UDP on a flapping path and TCP stalls of up to 4.2 s, with Nebula, and once relayed UDP between Laneway hosts that lost 22% beside a path that reordered. No run without the switch was made beside them.

## What is left

- After the daemon stops promising, BBR remembers the local round trip for up to 10 s, and should crawl meanwhile. That was not measured.
- The copy could share the stream's buffer.
- A connection that is adopted, as after an upgrade, takes three round trips to begin.
