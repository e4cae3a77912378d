# The order between a Nebula's tunnels

## The problem

Nebula sends on a new tunnel at once. If its address is the lower, it goes back to the old one at its next check of that, and comes forward at its check of the new one, or when a relay entry is made there.
Nothing on the wire orders the two tunnels' datagrams. We ranked them by when a thread happened to read them, which four rules then patched:

| Rule | Its fault |
|---|---|
| A tunnel's first data takes the top rank | It was delivered after later data that another socket had yielded first. It also made the old socket's backlog late |
| A test of the old tunnel, the fence, tells a return from stragglers | It took two round trips, and a return before that was muted |
| Early data is dropped if the old tunnel has had data 250 ms after it | A sooner return was delivered out of order, and a later one lost all the early data |
| After a close that may have stranded a relayed 1.10, test it for a second | It found the damage after half a second, and did not prevent it |

## The design

The kernel stamps each datagram as it arrives, and on one path that is the order of sending. So `plane/nebula_order.go` merges the tunnels by stamp.

- Data that arrived before the top tunnel's latest never takes the top rank.
- A new tunnel's first data is set aside until every socket has been read up to its stamp. The old tunnel's later data waits behind it, for up to 1 s if the handshake's reply is still missing.
- An older tunnel's data is set aside. It is a return if it lasts for 100 ms while the top tunnel brings nothing, and is then delivered whole. Otherwise it keeps its old rank.

The fence, the 250 ms rule and the tests after a close are deleted.

## What was tried to tell a return from stragglers

| Option | Outcome |
|---|---|
| Arrival alone: whichever tunnel came last is on top | Rejected by reading. On a path with any jitter, each renewal would deliver a packet out of order |
| A return if the top tunnel is silent for 100 ms after it | Built. `TestNebulaPeerChangesTunnel` failed: a burst that spans the change, with its first half 40 ms late, was delivered out of order |
| The same, but not within 10 ms of the change | Built. It failed in the same way |
| The older tunnel's data must also last for 100 ms | Chosen. A steady flow puts new data between any two stragglers, and a burst's stragglers end too soon |
| Keep the fence beside it | It would also save returns shorter than 100 ms, after the first two round trips. Not worth two mechanisms |

## A mistake on the way

Real Nebulas still lost half a second in 5 runs of 6, where the unit tests lost nothing. A trace of each rank showed the tunnel moving to a pool port as its data waited.
Test replies had passed that data, the gaps in the counter looked like loss, and the monitor left a sound path. The two tunnels then had different paths, so the next change was muted.
Data that waits now counts as having come, and a change is compared with the top tunnel's latest path, not its first.

## Cost

A return delays the peer's data once by 100 ms, and a sparse flow's until its next packet, for 1 s at most. With eight 1.11.1 that check every 2 s, the longest gap was 104 to 112 ms for those that went back, and none lost a datagram.
The data path pays three atomic loads for each batch from a Nebula.

## What is left

[The bug's file](bugs/closed-tunnel-takes-the-top-rank.md) lists what the wire leaves undecidable.
