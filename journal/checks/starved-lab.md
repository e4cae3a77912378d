# Packets out of order at a Nebula, on starved cores

## The problem

Two seeds of `lanelab chaos`, 558539682 and 428009477, reported a Laneway's packets out of order at a Nebula for some seconds. Both ran on nearly full cores. da8302b did the same on the first.
The guess was that a change of tunnel toward Nebula waits by the clock, while the old way is seconds behind.

## What the record shows

Seed 558539682 ran again at 111535d on one core, with `--duration 60s --path-mbit 25`. It gave 92 such reports, in three pairs. The routes change at 34 s.

| Pair | Out of order at | At the Nebula's link |
|---|---|---|
| laneway0 to stock0 | 50 to 55 s | One tunnel and one path, with no move logged. In the control, where a Nebula has that host's place, its packets to others are out of order from the same moment |
| laneway2 to stock0 | 40 to 41 s | One tunnel. Its data arrives by two paths in turn from 37 to 48 s |
| laneway1 to stock1 | 40 to 47 s | Two tunnels' data overlaps from 40 to 42 s. The rest has one tunnel and one path |

In the same fleet, one Nebula's packets to another are out of order at 45 to 49 s. In the control, which has only Nebulas, that lasts for up to 6 s at a time, in flows that no reordering fault was touching.

The lab's delay lines are goroutines, and they were seconds behind. After a change of routes, a 5-tuple's old path then still delivers beside its new one.
The checker assumes that this ends within a moment. **So most of the reports are the lab's own reordering.** That rests on the control and on the pair that never moved: no single packet was followed through a line.

The first guess can explain only the 2 s in which two tunnels overlap, and is not ruled out there. A change of tunnel on one path waits for 5 ms, which assumes that a path keeps order.

## What changed

| Option | Verdict |
|---|---|
| Excuse reordering while the lines are late | It would hide a real fault in just the runs that are likeliest to have one |
| **Say beside each broken promise how many packets the lab delivered late** | Chosen. The run still fails |
