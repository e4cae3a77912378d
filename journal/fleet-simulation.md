# The fleet on a virtual clock

## The problem

The fleet had 63 bugs when it was built, and its tests kept real time: a minute for a few dozen faults, one after another. [The quorum](fleet-quorum.md) could not be changed on that.

## Options

| Option | Against it |
|---|---|
| Make the authority and the agent state machines, as the mesh is | A rewrite of the code that was to be checked |
| A model of the protocol | Most of the old bugs were in the code's details |
| **The real code under `testing/synctest`** | A seed does not fix the order of goroutines |

It took two changes to the product. `protocol.Dialer` takes a `Network`. And three mutexes that are held while waiting for the database became channels, since the virtual clock stands still while anybody waits for a `sync.Mutex`.
SQLite, `net/http` and TLS ran as they were. A disk takes no virtual time, so a copy made while everything waits is what a power cut would leave.

## What runs

`internal/fleet/fleetsim` has the real authority, commands, SQLite files, agents, gates and gossip, for nine shapes of fleet. A seed is two storms of 40 s, with a fault every 1.5 s on average, while six clients make tokens, join, revoke, change groups, change the rules and audit.

| Faults | Checks |
|---|---|
| Kills, power cuts, pauses and stalls | No address or name goes twice, and no spent or withdrawn token works |
| Partitions, in which connections time out as the kernel's do | A grant that is confirmed has read all that was confirmed before it, and every certificate that a host holds |
| A database or a state directory that is emptied, restored from a copy, or rewound in place | An open host refuses each confirmed ban, unless it ran before that or took the word of one that did. It never forgets one |
| Lighthouses added and removed | After each storm, and after a power cut with no authority, everything works within 30 s, with a minority dead |

The storms lose disks only in the combinations that the fleet promises to survive. A tenth kind runs two live databases through partitions. Short stories play the worst orders, and each row of [the quorum's table](fleet-quorum.md#measured).

**Not in it:** PostgreSQL, two authorities on one database, real tunnels, directions, `rotate-ca`, ephemeral hosts, wrong clocks, and a crash between two writes with no wait between them.

## What it found

| Where | Bug |
|---|---|
| First run | `fleet policy` let the last lighthouse with a ledger go, if another was named that had never run. Changes then succeeded with no second copy |
| `one_to_four`, seed 3 | A lighthouse that returned to the rules counted at once. With the other one off, it alone stored six seconds of changes, and a backup that knew only the other lost them |

Both are in the released rule. Neither showed in the recorded chaos runs, whose lighthouses never changed.

It also found one in the new quorum before that was committed, in 3 of 25 seeds of `four_with_beside`. A backup does not say which ledger is beside the database, so that one became a voter if it was silent in the round.

## Planted bugs

`experiments/fleet-mutants/run` plants 14, one at a time. With one seed of each shape, as in CI:

| Noticed by | Bugs |
|---|---|
| A storm | One ledger confirms. A majority waives the rest. A minority opens the gate |
| Only a story | No round at a start. A minority ends a round. An empty ledger votes, or a half-filled one. A lower serial agrees. A copied disk opens the gate. One witness is enough |
| Nothing, until a story was written for it | A ledger beside the database votes. No joint step. A token's uses come back |
| Nothing | A row's revocation is not merged. By reading, the hosts' policy brings it back too |

So one seed's storms are a weak net. Most of these need three faults in the right order, and the running hosts mend much by themselves. `TestTheChecksNoticeWhatIsWrong` shows that each check can speak.

## How far a seed repeats

It fixes what is drawn: the faults, their victims and the gaps between them. Keys, the product's own jitter and the order of goroutines are new in each run, and a storm begins when the last check has ended.
In four runs of one seed, three had the same 185 starts and faults in the same order, and one had 182. Their times differed, and 141 to 143 commands succeeded. So a failure prints its whole diary, and may need several runs to show again.
A seed takes about 5 s of CPU, and 15 times that under the race detector.

On the final code, 90 storms of fresh seeds passed, and so did nine runs of the CI's set.
