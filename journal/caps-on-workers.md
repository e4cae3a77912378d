# Rate caps are served by the threads that meet them

**Problem.** Every packet under a cap was copied into its queue, and sealed by the one goroutine that serves `Plane.Expire`. That also serves gates, gaps, pacers and streams.
A cap of 100 Gbit/s, which nothing came near, cut a pair from 11.7 Gbit/s to 3.2. Classes and a cap for a whole site cannot be built on that.

**Method.** `lanelab bench unshaped8 --seconds 3`, three fresh seeds, builds in turn, with both daemons and the load on four cores of a busy VM. The cap covers `0.0.0.0/0` on both hosts.
Figures are medians with their ranges. Goodput is 95% of a full cap, which counts outer headers.

| Cap | Build | Gbit/s | Gbit for each CPU-second |
|---|---|---|---|
| None | | 11.7 (10.6–12.7) | 3.91 (3.83–4.04) |
| 100 Gbit/s | Before | 3.24 (3.18–3.67) | 1.57 (1.53–1.69) |
| | Steps 1 and 2 | 11.5 (10.8–11.5) | 3.66 (3.51–3.83) |
| None, a second series | | 11.3 (10.8–12.5) | 3.45 (3.28–3.93) |
| 100 Gbit/s | All four steps | 13.3 (11.2–13.5) | 4.19 (3.53–4.24) |
| 7 Gbit/s | Before | 4.47 (4.24–4.59) | 1.78 (1.75–1.78) |
| | Steps 1 and 2 | 5.94 (5.87–6.17) | 2.20 (2.16–2.34) |
| | All four steps | 6.59 (6.58–6.59) | 2.49 (2.41–2.51) |
| 3 Gbit/s | Before | 2.84 (2.84–2.84) | 1.29 (1.26–1.30) |
| | All four steps | 2.85 (2.85–2.85) | 1.64 (1.64–1.64) |

That an idle cap beats none in the second series is noise, which is so about 10%. `BenchmarkCap` has no kernel and resolves less: a 60 kB read takes 21.7 µs with no cap and 21.9 under one, against 48 before.
A lone small packet takes 90 ns more than its 630, beside the two system calls that a daemon adds.

## The steps

1. **A packet passes if none of its flow waits and the cap has unused time for it.** A thread asks for that room once in a batch, and reports once what it has used (`shape.Thread`).
2. **A thread that queues a batch releases up to two** from that cap, after its own have left. Taking a batch out and giving it its sequence numbers is under one lock for each cap, as two threads could otherwise swap two batches of a flow. Sealing and sending are not. The timer is the fallback.
3. **The queue holds the buffer that a packet was read into,** and lends it on to the stream. A full cap then copies no long packet, and makes no garbage of it.
4. **Room is judged at the latest time that any thread has brought.** After steps 1 and 2, 2% of the profile under the idle cap was still its queue. A thread that has been off its core for 4 ms brings a time at which the cap had no room.

## What was tried or weighed

- **`Backlog.Passes` for each packet,** as relayed frames had, is three lines. It takes the cap's lock three times a packet, and the firewall's verdict twice. It failed two tests.
  One threw away what left at once, as nothing ever had. It now delivers that. In the other, four packets of a greedy flow took all the cap's slack, and a light flow that began in the same instant waited over 4 ms behind three new flows. That passes as it stood with step 2.
- **Fragments never pass.** A datagram's must take their turn together, and the room may end between two.
- **Releasing all that is due** would have a thread with one ping seal 64 batches of others' bulk. Hence two for one.
- **A ticket for each flow, with no lock on the cap,** would let flows be stamped side by side. But a batch that finds its gate shut takes the rest of its flow back there, and would miss one that another thread holds. Not built.
- **A later alarm** would leave more to the workers. At 3 Gbit/s the timer still releases 58%, as it has the time. Light flows would wait for that alarm too, so it stays.

## What is left

A full cap still costs more for each byte than none: at a lower rate each wake-up carries less. A relay's frames are queued singly and copied, and are sealed under the cap's lock, since they have no stamp.
