# Names

The code had grown a vocabulary of its own, and several words had more than one meaning. Entries in this journal keep the words that they were written with.
Flags, benchmark cases, JSON, metrics and the handover's fields keep theirs too, such as `-b stock`, `software="stock"` and `Session.Home`.

| Where | Was | Is |
|---|---|---|
| Everywhere | stock | Nebula |
| | sick | degraded |
| | home | a tunnel's primary path |
| `mesh` | pilot, course; scout; rehome | `roaming`; `probeBetter`; `migrate` |
| | keeper, pulse; doubt, cause; hint | `liveness`; `verify`, `symptom`; `onRecvError` |
| | roster; finder; outbox | `lifecycle`; `discoverer`; `messenger` |
| | watcher | `nebulaPaths` |
| | detour; hush; kick; outbid; seek | alternate source port; `linger`; `retransmit`; `rehandshake`; `relocate` |
| | a relay entry's link; riders; Heir | `relay`; `tunnelsVia`; `Successor` |
| `wire` | cargo | payload type |
| `plane` | parcel; packer | `sendBatch`; `decryptBuffer` |
| | train (also in `udp` and `wire`) | GSO batch. A train is now only one of probes |
| | clerk; desk, letter, outbox | `QueryHandler`; `replies.Batch`, `replies.Notices` |
| | frail; a doubted tail | post-idle; `maybeLost`. A tail is the datagram that a tail-loss probe repeats |
| | signs | `Counters` |
| | a pacer's handover; a flow's | `migration`; `moveWait`. A handover is now only an upgrade's |
| | watch | `flowcount.Table`. To watch is now to follow the system's changes |
| `path` | doubt, unsure, troubled; patience; sound; repair | potentially failed; timeout; stable; failover |
| `compat` | watch; knock; scout; shun | `Monitor`; probe, which unlike a test does not make Nebula migrate; `testElsewhere`; hold-down |
| `lanes` | link; mend; steer | `driver`; `manage`; `migrate`. A link is now only a host's |
| `pump` | rest; room | coalescing; `cpuBudget` |
| `udp` | outlet | send socket |
| `bound` | Watch | `Reporter` |
| `lab` | package `stock`; `chaos.Watcher` | `binaries`; `WireRecorder` |

"Frame type" was considered for cargo, but a frame is what a relay carries.

## What left `plane`

| What | To |
|---|---|
| `Path`, which was all that `path` and `uplink` imported it for | `underlay`. `plane.Path` is an alias |
| The rate caps' table, backlogs and waiting list; the pacer's token bucket | `shape` |
| Batches of a lighthouse's replies, and its postponed notices | `replies` |
| The counts of an operator's sample | `flowcount` |

What offers packets to these, and seals what they release, needs the sessions and stays. So does the pacer's queue, which holds sealed datagrams.
`mesh/timer`, which `lanes` uses too, is now `timer`.

The move showed a bug. After a cap had once released a packet, the timer's thread dropped every packet that a flow's pacer released, to any peer
(`TestACapOnOnePeerDropsNothingThatIsPacedToAnother`: 510 of 600).
