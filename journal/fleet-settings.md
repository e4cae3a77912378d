# Settings in the shared rules

## The problem

A model that ran a farm of 20 hosts from the manual found that `fleet policy` refused MTU, routes, striping, metrics, caps and DNS. At 900 hosts each of those is 900 files and reloads, and nothing showed drift.
A central change can also cut 900 hosts off at once, and then the correction cannot reach them.

## How they travel

| Option | Against it |
|---|---|
| A new format number | The last release would refuse the whole policy, and with it every revocation |
| Hosts parse the rules' text, which a policy has anyway | Up to 1 MiB of YAML at each host and each policy, and every later section must be skipped by hand. It would outlast an older authority's rewriting of the row, which the field does not |
| A typed field for each key | A second table of keys beside `config.settings` |
| **A new field: by dotted key, each value as one line of YAML** | The host's errors have no line number |

So the host's own parsers read each value, and a new key in a shared section costs nothing. The last release skips the field, and passes on the signed bytes whole.
Hosts report the sections that they know (`policy.Section`), which is how `fleet status` tells an old host from a slow one. Both builds call themselves 0.2.0.

## Which keys

It is an allow-list, which each host checks for itself. Three kinds looked harmless and were left out:

- **Graphite.** `stats.host`, `stats.protocol` and `stats.prefix` make a host send lines of chosen text to a chosen port or Unix socket. A Redis on loopback would write a file for that.
- **`listen.port`, `listen.host`, `handshakes` and `timers`.** They act at the next restart, perhaps weeks later, when no trial runs.
- **`lighthouse.remote_allow_list`.** It narrows whom a host talks to, and the trial's few witnesses would not show whom it had lost.

Lists are replaced and not joined, though a configuration's directory joins them. "Its own file wins" then means the same for every key, and a host can take a shared route away with `[]`.
The first design gave a gateway the route to its own LAN, through itself. It now leaves those out.

## The trial

Settings come into force apart from the policy. Its blocklist and firewall rules apply at once, as before, and a goroutine of the agent then brings the settings into line. So a host that refuses them still takes a revocation, and undoing them undoes nothing else.
The authority does not hold the requests of a host on trial, so that it soon has the outcome. Such a host asks once a second, which is what a revocation may then wait.

| Option | Against it |
|---|---|
| The authority confirms, as a router's "commit confirmed" | Hosts that get a policy from a peer while it is down would all go back |
| Watch the standing request | It is held for 10 s and fails after 25. And `lanes.links.never: "*"` leaves it sound |
| Require both contacts | With the authority down, no change could be kept |
| Go back only after two failures | It doubles the outage of a bad change, to spare a rare coincidence |
| **Compare two contacts before and after, and check that going back helps** | 2 to 3 s more for each change |

The contacts are the two ways by which a correction can come: a new connection to the authority, and a ping through a tunnel. If going back does not bring the lost one back in a minute, something else took it, and the host tries again with what is left.
An outage that begins in the second between the two looks, and lasts from 10 to 70 s, is still blamed on the settings.

The state file has the settings in force, the last proven ones, and the digest of those that were rejected. A host that starts with unproven ones has nothing to compare with, so it expects both contacts, and otherwise goes back and makes a proper trial.
A host that has just joined starts that way too, so that it needs no restart.

A first version applied the settings within a millisecond of the policy. A host could then be cut off before it had confirmed the policy, and `fleet policy` could not tell it from one that was dead, so it waited 40 s for both. The host now waits 1 to 2 s first.

That wait brought a worse bug, which the simulation showed in most runs under load. With `lanes.links.never: "*"` for all, the lighthouses could cut themselves off before a host had looked for them. It then found only the authority, lost nothing in its trial, and kept the settings.
Each host now looks before it waits, and one that gets the policy late looks for 20 s, which outlasts any peer's trial.

`lanes.ports` can stop a daemon from starting. It then starts with no settings, and the trial brings back those that need no restart.

## Measured

`BenchmarkFleet` has the authority, on SQLite, and every host's agent in one process, with no tunnels. These are the worst of three changes of the MTU, on a busy VM, until `fleet policy` has every host's outcome. None was undone.

| Hosts | Cores | Seconds |
|---|---|---|
| 900 | 32, shared | 4.2 |
| 4,000 | 32, shared | 9.7 |
| 4,000 | 4 | 9.7 |

The fixed waits are 2 to 3 s of that. Why 4,000 take as long on 32 cores was not traced. The process had too few files for 10,000, whose 20,000 new connections might outlast the trial's 10 s, and so have a sound change undone.
So after these runs, an answer to a standing request that was sent since the change was made to count as the contact too.

## At 10,000 hosts

That fear was right, and the remedy too weak. With 10,000 agents on the authority's four cores, a change of the MTU exited 1: **228 hosts undid it**, and only 5,639 had confirmed the policy after 10 s. TLS took a fifth of the authority's CPU over the whole run.

Since the standing request counted as the contact, the two new connections had decided nothing where it works. A host now waits up to 5 s for that request, and dials only then, or if it has failed. Dialling stays for settings that break the old connection alone, as a new source address does.
In four runs since, every host kept the change: in 14.9 and 18.4 s on SQLite and 16.5 s on PostgreSQL with four busy cores, and in 8.8 s with eight.

What is left is about six requests from each host, as one on trial asks every second. An authority that held those for a stated time would need three. That was not built.

## A port that is taken

`fleet policy` called a `stats.listen` in force that no host could bind. Refusing all of the settings for it would keep the MTU from every host that has another exporter on port 9100.
So the rest stay, the host reports what was turned down in a section that the fleet sets, and the command exits 1. A route that the kernel refuses is still only a problem in `status`.

## `--revert`

A toggle and a stack are both unsafe, since a command that exits 1 for want of a lighthouse says to run it again. A toggle would then publish the mistake again, and a stack would go back too far. So the previous rules stay the previous ones after a revert.
They are a row of the ledger, and name the rules that they came before, so those from an older authority or a restored database are not taken for the last.

## Not done

- Keys that need a restart are not tried, beyond that the daemon starts.
- Nothing rolls a change out in stages. A group does that by hand.
- `fleet export` gives a Nebula no settings.
