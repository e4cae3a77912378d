# The journal

Why Laneway is as it is: each problem, the options that were tried with their figures, and the wrong guesses.
An entry describes the code of its day. The [manual](../README.md#manual) describes today's. The authors and testers were models.

| Where | What |
|---|---|
| This folder | One file for each decision. Those below shape today's design, and lead to the rest |
| [checks](checks) | Reviews, recorded checks and timings of whole builds |
| [bugs](bugs) | One file for each bug. An open one has a status line, and is in the [known issues](../README.md#known-issues) |
| [details](details) | Thresholds and special cases that are too fine for the manual |
| [experiments](../experiments) | The code of the designs that lost |

## Protocol

| Entry | Decides |
|---|---|
| [Per-lane sessions](alternatives.md) | Each lane has its own keys and replay window. One shared window, and spraying, lost |
| [Negotiation](negotiation.md) | How lanes are offered without changing a byte for Nebula |
| [Ports and legs](ports.md) | Each sender picks its own port pairs, from one pool |
| [Order](order.md) | Generations and markers keep a flow in order as it changes lane |
| [The gate](gate.md) | While no tunnel works, packets wait unsealed |
| [Nebula's protocol](old-protocol.md) | What is spoken as Nebula does, and what is trusted less |

## Paths

| Entry | Decides |
|---|---|
| [One model for paths](path-model.md) | The states of a path, for any kind of peer |
| [Failover](failover.md) | How a dead path is found before TCP gives up |
| [Copies at a failover](copies-at-a-failover.md) | UDP that a silent path has not confirmed goes again |
| [Shared bottlenecks](shared-bottlenecks.md), [search](search.md) | Which lanes share a queue, and where flows and lanes go |
| [The routing table](routing-table.md) | Traffic stays off the links that the operator has kept it off |
| [NATs](nat-traversal.md), [their sessions](nat-sessions.md) | How paths are opened, and how few |
| [Relays](relay-lanes.md), [a killed one](killed-relay.md) | A relayed pair has lanes from end to end, and takes them to another relay |

## Speed

| Entry | Decides |
|---|---|
| [The night](night.md) | Where the main job's time goes at full size, and how the lab measures it |
| [The night's tail](night-tail.md) | Why caches were slow, jobs stalled and calls were late, and what each fix gained |
| [What a byte costs in the night](night-cpu.md) | Where a filer's and a render host's CPU goes, and what each change saved |
| [What a daemon does with nothing to do](idle-chores.md) | One timer for the periodic checks, and events in place of a poll |
| [UDP tunnels, read whole](tunnel-gso.md) | What VXLAN costs, and why its offload is an option |
| [Repair](repair.md) | A transfer crosses as a stream, and the tunnel repairs its losses |
| [The window](window-controller.md) | What paces a lane |
| [Bulk in UDP](udp-bulk.md) | Which UDP flows get windows and repair, and when real-time ones do |
| [BBR and repair](bbr-and-repair.md) | Why BBR makes its own repairs on long and lossy paths |
| [Changing rates](changing-rates.md) | Why lanes stay apart on paths that keep slowing and speeding up |
| [The first flight](first-flight.md) | Why a new connection on a long path is repaired from its first segment |
| [One judge of queues](one-judge-of-queues.md), [loss by trial](loss-by-trial.md) | How a path's own jitter and loss are told from congestion |
| [A wave of uploads](waves.md) | A hub's peers open gently and with no lanes. Where a slow call's time goes |
| [The first window](first-window.md) | A host route gives TCP a larger one toward a few far peers |
| [Early acknowledgement](early-ack.md) | The daemon answers for a transfer, as a switch, and keeps each byte until its reader has it |
| [Striping](striping.md) | One connection on every path, as a switch |
| [Threads](threading.md), [workers](workers.md) | One worker carries a batch from read to write, and few run |
| [Rate caps](caps-on-workers.md) | A packet passes a cap that has room, and the threads that fill one release it |
| [The leaves of `plane`](leaves-of-plane.md) | State that needs no tunnel lives below the pipeline, which stays whole |
| [Rooflines](cpu-rooflines.md) | What stands between the data path and the hardware's limit |
| [Crowds](crowds.md), [control shards](control-shards.md), [control's system calls](control-without-system-calls.md), [a hub's turns](hub-turns.md), [50,000 hosts](fifty-thousand-hosts.md) | Clients must not make a slow server slower |
| [Classes](classes.md) | Weights in the schedulers that there are. A host is offered only so much more than it uses, an urgent transfer takes every lane, and outside a crowd the lower class gives way |
| [A site's cap](site-caps.md) | Each host lends its equal share to the lighthouses, which lease out only what they are lent |
| [Trunks](trunks.md) | One budget for all the peers behind a bottleneck, with turns out and grants in |
| [A trunk's paths](paths-of-a-trunk.md) | How a crowd leaves slow and lossy paths, and what its probes cost |
| [Bouts](bouts.md) | How a trunk's budget keeps its share beside TCP, and stops when that has gone |
| [Trains](trains.md) | Streams stay on in a crowd, in bursts of 22 kB with pauses between |
| [Each mechanism alone](mechanisms-alone.md) | What the doubtful ones gain |

## Running a farm

| Entry | Decides |
|---|---|
| [The authority](fleet-authority.md) | Joins by token, renewals and signed policy |
| [Rounds](fleet-rounds.md), [rights](fleet-rights.md) | What confirms a change, when a database can go back |
| [Majorities](fleet-quorum.md), [the simulation](fleet-simulation.md) | How a fleet outlives a dead site, and which faults it survives together |
| [Settings](fleet-settings.md) | How hosts' keys travel in the shared rules, and how a host undoes a change that cuts it off |
| [The log](fleet-log.md) | Where the record of changes is kept, so that a restore loses none |
| [The agent](fleet-agent.md) | How a stock Nebula follows a fleet, and what it still lacks |
| [A machine's life](fleet-machines.md) | Reimaging, guests, and hosts that leave |
| [Identities](fleet-identities.md) | An ID token stands for a token of one use |
| [Crowds](fleet-crowds.md) | Joins and renewals are committed in groups |
| [A host that starts](starting-gate.md) | It admits nobody until its policy is confirmed |
| [No TUN device](userspace.md), [no UDP](tcp-carrier.md) | Rented containers run on gVisor's TCP/IP, and fall back to TLS to a relay |
| [Upgrades](upgrade.md) | A daemon hands its tunnels to the next with no gap |
| [The night's report](night-report.md) | What hosts tell the authority, how a week is bounded, and how a slow path is told |
| [The verdict](verdict.md) | How `status` says why a transfer is slow |

## Proof

| Entry | Decides |
|---|---|
| [The simulation](simulation.md), [its TCP](simulated-tcp.md) | Whole hosts run on a virtual clock |
| [The lab](realistic-lab.md) | Real daemons run on links that behave as a network's do |
