# DSCP, and a sequence for each class

## The problem

A fixed DSCP is one class and needs nothing. An inherited one lets a router serve one flow's datagrams before another's that were sealed earlier. In one sequence that looks like a path that reorders by a whole queue:
the receiver would hold the urgent class for the gaps, which undoes the priority, and a fast class would push a slow one out of the replay window.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Reserve a lane for each class | `scp` marks its bulk, and would have got one path. A call would need a lane handshake before it was marked |
| Let lanes take on the class of their flows | Placement, demand and the scheduler would all need to know of classes, and light flows on the base would have none |
| Several legs side by side on each lane | A leg already is a key, a sequence and a window, started with no message. A flow that changes leg already keeps its order, by a marker |

So legs are numbered in eights, and the seven between are handed to DSCPs as they appear. The control plane did not change: a Report sums the classes' progress, and a sum of counts that only rise acknowledges as one does.

## Costs

- A lane uses up leg numbers eight times as fast, so a new base tunnel comes after 7,168 moves of one lane.
- The class is read only when a flow's placement is reviewed, every 10 or 100 ms. That keeps it off the path of each packet, and stops a flow that alternates DSCPs from sending a marker with each.
- With a sum, the sender cannot tell which flows' last datagrams were lost, so a failover resends them all. The replay window drops the spare ones.
- A probe takes the class of its lane's latest heavy flow. If a network drops just one of the other classes, the lane shows loss but its probes pass.
- An upgrade continues each lane's leg, but does not save its classes. At first the successor began them again at sequence 0 under the same keys, which the receiver dropped as replays (71 of 600 in the test below) and which risked a nonce.
  Now a lane with classes takes a new leg as it is saved. Saving them would also spare the packets in flight.

Nebula has one window for everything, so it gets one class.

## Figures

`TestAnInheritedDSCPPassesTheQueueAndKeepsOrder`: a UDP flow changes between 0 and EF every 600 ms, beside four CUBIC transfers, on 20 Mbit/s with a 60 ms queue that serves marked packets first.
Its median one-way delay was 55 ms as best effort and 1.6 ms as EF, and all 600 datagrams came in order. EF's p90 was 44 ms: after each change the flow waits for its review, and then for its own earlier packets.
