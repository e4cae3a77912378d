# `audit-chaos` on 20 fresh seeds, with every drop logged

The checker reports any loss that its network did not cause, but an upgrade clears a daemon's counts. So most reports could not be traced.
A model ran seeds 88101 to 88120 once each, with the script's own choice of fleet and faults, two at a time on four cores. The build was 94fd3903 with one addition: each drop logged its reason, its callers and, for a stream, the state of its window.

**Twelve were clean. Laneway reordered nothing in any. It dropped good packets as late in two, and its windows dropped TCP on paths that were not full in two, and once in a third.**

| Seed | Reported | Cause |
|---|---|---|
| 88102 | Stalls of up to 5.5 s, and reordering at a Nebula | A Nebula behind a random-port NAT, with seven paths dead. Its path swapped datagrams |
| 88104 | TCP lost | `window_queue`, on paths of 15 Mbit/s, which its transfers can fill |
| 88108 | TCP lost between Laneways | `window_queue`, at a round trip of 640 ms, after upgrades of the sender and a pause of its peer |
| | UDP and TCP lost with a relayed 1.6.1 | Began 1.3 s after its relay renewed, which fits [a known bug](../bugs/relays-renewal-loses-with-nebula-1-6.md) |
| 88109 | TCP lost | `window_queue`, at a round trip of 350 ms: before any fault, and after the relay's upgrade |
| 88111 | Reordering at a Nebula | Its path swapped datagrams |
| 88112 | Loss from a relayed Nebula | [New, and since fixed](../bugs/new-hop-overtakes-the-old.md) |
| | 39 datagrams between Laneways, 2.5 s after one renewed | No Laneway logged a drop. One of the two relays was a 1.6.1. Not traced |
| | 6 TCP segments | `window_queue`, as paths grew 40 ms longer |
| 88113 | Loss from a relayed Nebula | The same new bug |
| 88119 | Stalls of up to 9.6 s, nearly all with a Nebula | 2% loss, and flapping or dead paths at a round trip of 280 ms. Not traced |

## TCP that is lost at an upgrade or a reload

A tester, also a model, had seen this with its own seeds. These runs were on a machine with a load of 40 to 70.

| Seed | Build | Result |
|---|---|---|
| 930002 | Before and after [the fix for our own link's MTU](../bugs/longer-than-our-own-link.md) | UDP lost at an upgrade that raised `tun.mtu`. Then clean |
| 940007, and 1 with random MTUs | After | Clean |
| 950009 | Before | Clean. The tester's run lost 34 segments, which is its sender's count of `window_queue` |
| 910001 with three hosts of this build, 920002 | Logging | TCP lost |
| 902 | Logging | TCP lost between Laneways. Also loss with a relayed 1.6.1 after its relay's renewals, and one datagram at a rate cap of a relay |

Wherever the log was read against TCP that was lost between Laneways, it had a `window_queue` drop: the flow's queue was longer than its window could send in 200 ms and two round trips. None was a handover's loss or a late drop.
The windows were of two kinds. Some had just begun, on a new leg or in a new process. Others had shrunk to 9 to 20 kB, after a path grew longer or on the overloaded machine, presumably as that delay passed for a queue.

TCP sends those segments again, so this costs speed. It was [fixed later](../bugs/window-drops-on-paths-with-room.md).

## Forty more, at ad0e1e79

A tester, a model, ran seeds 917301 to 917340 with `--older released`, on a heavily loaded machine. **Only 17 were clean.**

| Promise | Seeds, by their last two digits |
|---|---|
| C4 | 04, 05, 14, 24, 26, 29, 31, 34 to 37, 39, 40 |
| B4 | 01, 11, 19 |
| B2, which it took for known cases | 03, 21, 25 |
| C3 | 02 |
| Several | 06 (B4, C4), 09 (B2, B4, C3), 22 (B2, B4) |

It ran 17 of those 23 again at 3eac1156, where all but 02 failed too. Only 02 is traced, where fragments whose first was lost passed an earlier datagram.
That showed again in 2 runs of 4, always at the host that ran 0.2.0, and before its upgrade. It is [that release's bug](../bugs/fragments-pass-their-flow.md), which no sender can prevent. With this build on that host, 6 runs of 6 were clean.
In 29, a thawed sender lost UDP to a Nebula, on both builds. Twice TCP stalled again, for up to 4.7 s, after a relay's failover.

## Those seeds again, with every drop logged

A developer, a model, ran 14 of the failing seeds at 316aa351, two at a time on four shared cores. Beside [the window's drops](../bugs/window-drops-on-paths-with-room.md), which were in ten, some on paths that were full, it found these.

| Seed | Cause |
|---|---|
| 917329 | [The thawed sender's backlog overflowed its pacer](../bugs/backlog-overflows-a-nebulas-pacer.md). Fixed |
| 917334 | UDP was lost late in pauses of 2.5 s or more, and no daemon dropped it. That fits a full queue in the device |
| 917331, 917337, 917339 | Loss with a relayed Nebula, some of it as `late`. Not traced |
| 917336 | 11 or more datagrams with a 1.6.1 behind a NAT, 0.6 s after the relay's renewal. No daemon logged a drop |
| 88112 | The loss between Laneways came in three runs of four, just before the receiver's new tunnel to its 1.6.1 relay was up. That fits [a known bug](../bugs/renewal-behind-a-nebula-relay-loses.md). Which relay the pair used was not checked |

Seeds 77001 to 77020 then ran once each, with the window's first fix. **Eleven were clean,** and two more had only the network's reordering at a Nebula.

| Seed | Reported |
|---|---|
| 77003, 77010, 77019 | `window_queue`, after loss that counted as an overflow. The last two had paths of 15 Mbit/s |
| 77015 | 4,171 packets of a relayed 1.9.5 dropped as `no_epoch`, for 1.9 s after both ends had renewed within 0.4 s. [Ours, and open](../bugs/crossed-handshakes-on-two-ways-lose.md) |
| 77008 | 93 datagrams of a relayed 1.10.3 out of order, after its relay was killed beside a renewal and an upgrade. Nebula's own: see below |
| 77003, 77007, 77008, 77010, 77011 | TCP with a Nebula stalled for 3 to 9 s, under faults of paths or hosts |

**77008** reordered 44 and 33 datagrams in two more runs of two. In all three, Nebula's log has `sentCachedPackets=100` for a handshake that had lasted through the outage.
In the two whose logs were read in full, it had answered our call just before. So it sent new data on our tunnel, and then its old queue on its own.
[Promise 2](../../docs/promises.md#2-a-flow-arrives-in-order) leaves that queue out, but this script's checker does not. The counters were not compared.

**77015** was clean in five more runs of eight. The others lost up to 50 datagrams from the Nebula at a time, and their drops were not logged.
Renewing both ends over and over repeated its long loss, and led to [a drain that ended early](../bugs/untimed-tunnel-ends-its-drain-early.md) and [one that is never answered](../bugs/relay-and-nebula-renew-together.md).

## At 1d09b9ca

Seeds 4101 to 4120 ran once each, four at a time on ten cores, beside the drill. **Fourteen were clean. This build reordered nothing in any.** Drops were not logged.

| Seed | Reported |
|---|---|
| 4103, 4108 | The network's own reordering, at a Nebula |
| 4112 | Fragments passed their flow at a host on 0.2.0, which is that release's bug |
| 4119 | TCP lost between Laneways, with 3,129 `window_queue` drops at the sender. The round trip was 300 ms, and paths grew longer. [Open](../bugs/window-drops-on-paths-with-room.md) |
| 4107 | On paths of 15 Mbit/s, TCP from a Nebula lost segments that the network had not, and stalled for 3.1 s. That fits [the limit on its transfers](../bugs/tcp-stalls-with-nebula.md), whose drops count as `window_queue` |
| 4102 | TCP from a 1.6.1 behind a NAT stalled for 6.1 s, under 2% loss |
