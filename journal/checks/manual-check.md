# Checking the manual against the program

A model that wrote none of the manual checked it at commits from c025841 to 053f8e8, on four cores of a busy machine. Most cases ran once, and the fleet's at both ends of that range.
Earlier checks, also by models, found [contradictions](../bugs/documents-disagree.md) and three bugs: of [a named link](../bugs/named-link-takes-all-traffic.md), [an empty image](../bugs/no-start-without-a-socket.md) and [a gauge](../bugs/idle-lane-keeps-its-loss.md).

| Part | How |
|---|---|
| The changelog's first three upgrade steps, the fleet's page and the rollback | Four hosts with OpenSSH were set up by b7a7fb0 and its page, and upgraded. They then went through a change of groups, a demotion, a lost blocklist, a new CA, a readmission and a revocation, and one went back to Nebula 1.11.1. Nine of the testers' scripts passed too |
| The changelog's latest fixes | 14 of the testers' scripts passed, and failed with b7a7fb0. In two, that release got no tunnel to begin with. The commits that undid a fix were looked for by their messages, and none is claimed |
| Links | 15 cases, with marked, lossy and unnumbered links, routes that refuse, and a Nebula with and without recv_errors |
| `relay.relays` | A host behind a random-port NAT was reached in 3.3 s, or 5.2 s with `punchy.respond`, through a Laneway relay and through a 1.11.1 |
| Commands, exit statuses, JSON keys, metric names, drop reasons and tables | On a running daemon, but for `top`, `profile` and `completion`. Each flag that the manual names is in a `--help` |
| Mistakes, and the YAML in the pages | 25 mistakes, each in a file after one from `init`, by `-test` and `-strict`. **One showed [a bug](../bugs/lost-bind-address.md)**, which is fixed |
| The example | `-test` by Laneway, 1.6.1 and 1.11.1, as it is and with its commented keys set |
| The demo, the tuning recipes and the protocol's vectors | The first was run, and the others' tests |
| Keys, defaults, reloads, bounds and timers | Read against the table of settings and the constants. Not every figure in the architecture was traced |

| Was wrong | Correction |
|---|---|
| The changelog | It lacked the need for `flock`, the rollback's blocklist, the new JSON keys and a relay's dead path. An unnumbered link does not stand in for a marked one that owns the source address |
| Links | Over IPv6 a tunnel with Nebula can return to its next hop too |
| Architecture | A call to a Nebula lighthouse is repeated three times, not twice |
| Scale | `punches` stands for three queues |

**Seen, and left.** As eight BBR transfers began on paths of 20 Mbit/s, `status` reported `lane_loss` for up to 2 s of the first 4, in all 5 runs, and in 3 of 3 with b7a7fb0.
The loss was real, but it came from their own full queues, which the manual says do not count. It is [a known issue](../bugs/lane-loss-as-transfers-begin.md).

**Not checked.** The fixes for a relayed 0.1.0, for a Nebula's rare long replies or deaf address, and for a slow flow's loss were only read.
Nothing was done for the figures of speed and scale, packages and systemd, Graphite, ECN, DSCP, the mistakes with links and mounts, the differences from Nebula, and the lab's other commands.
