# An agent for stock Nebulas

## The problem

About 40% of studios' workstations are not Linux, by the Visual Effects Society's survey, so they run Nebula. Each change needed an export, a copy and a reload for each, and nothing recorded who had it.
In a trial by a model, a revoked host still pinged one 45 s later. Each was also a lasting `not_covered` problem, which buried the real ones.

## The design

It adds no writer of rights, and no request. It is the daemon's own `agent.Agent` with another `Daemon`, whose way of putting a state in force is to write what `fleet export` would, and reload. It joins by `join`'s code.
So the checks against a restored authority, the kept revocations and the renewal at a start are the same.

| Question | Option | Against it |
|---|---|---|
| Who makes the file | The authority, for each host | The host would have to trust an unsigned text, or there would be a second signed format |
| | **The agent, from the signed policy** | The export's code must build on three systems |
| How to reach Nebula | Run it as a child | Best for a start, which could then wait for the newest policy. But desks already have a service, with its own rights and updates |
| | A `--reload` command of the operator's | It cannot tell whether Nebula runs, or from which `-config` |
| | **Ask the service manager** | Three small implementations, of which two have not been run |

The likeliest mistake is silent: Nebula's sample unit names `config.yml`, and never reads a file beside it. The agent reads the process's `-config`, and refuses before it spends a token.

**A policy is confirmed only after `nebula -test` and the signal.** Nebula ignores a SIGHUP if any file is broken, and `fleet revoke` would otherwise count it. The program's path comes from the operator: taking it from the process would have root run whatever a user had started under a stale ID.

**A SIGHUP ends a Nebula that is still starting**, so the agent waits until an interface has the host's address.

**It keeps no ledger, even on a lighthouse.** That would make it a voter, and hosts that start need a majority of the voters' policies by gossip, which a Nebula's tunnels do not carry.

**An agent that loses its state** would have written the policy that it joined under, with that day's blocklist. The daemon has its gate for that, and Nebula none. So it leaves a file with a higher serial alone until it has caught up.

A first version failed a change that needed a restart which it could not make. The agent then fell back to the old policy with the new revocations, rewrote the file, and so needed another restart after the operator's. It now reloads, and reports the restart as a problem. With 1.6, which needs one for each revocation, `--pid-file` is refused.

## Measured

Real Nebulas in network namespaces, on four busy cores, one run for each release. The revoked host pinged the Nebula throughout, and could not reach the authority.

| | Nebula's own check, every 5 s | The agent's, every 2 s |
|---|---|---|
| Until `fleet revoke` has the host's word | 0.10 and 0.11 s | 0.09 to 0.12 s |
| Nebula then goes on answering for | 4.7 and 4.8 s | 1.7, 1.8 and 2.3 s |

The first column is of 1.9.5 and 1.10.3, and the second adds 1.8.2. Nebula looks at a tunnel's certificate only at that check, and its timer adds up to half a second, so the default could miss 5 s. The shorter one also has it test a silent tunnel, and punch, that much more often.

## Not done

- macOS and Windows were only compiled. `launchctl print` has no stable format, and the parser follows its usual one from memory.
- Nebula gets no settings, though it has some of the keys, such as routes.
- No login, and no time limit for a person.
