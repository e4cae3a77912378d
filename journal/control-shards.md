# Shards of the control plane

**Problem.** One goroutine runs all control. With [the work for each event bounded](one-hub-for-ten-thousand.md), would more help?

[Light tunnels are now sharded](#shards-that-run-while-the-mesh-waits). The first trial was of whole meshes.

## A mesh for each shard

**The trial** is `experiments/shards/mesh-for-each-shard.patch`, for 3a0db58. Each shard is a whole `Mesh`, with its own goroutine, sender, routes and budget, on one data path. `LANEWAY_SHARDS` sets their number.
It took turns with 3a0db58 on a quiet 32-vCPU VM, three times each, as the server of `lanelab crowd --peers 10000`.

| | 2 cores, 1 shard | 2 cores, 2 shards | 8 cores, 1 shard | 8 cores, 4 shards |
|---|---|---|---|---|
| All up, s | 11.5, 8.8, 8.0 | 7.6, 7.3, 7.4 | 7.2, 5.9, 5.5 | **3.2, 3.1, 3.2** |
| After a crash | 10.8, 7.9, 8.3 | 9.9, 8.6, 8.5 | 9.8, 7.0, 6.6 | **4.8, 4.7, 4.8** |
| Pinged, just after the arrival, % of a core | | | 249, 240, 238 | 96, 86, 82 |
| A path dies: flows silent for over 3 s | **589**, 0, 0 | 0, 0, 0 | **2,247, 2,342, 2,346** | 0, 0, 0 |

Shards also multiply the queue of handshakes and the probe budget, and on two cores the workers. Those gains were not told apart.

**Shards gain little on two cores, and halve the arrival on eight.** One shard on eight cores was worse than on two, which nobody had guessed. The hub stayed overloaded after the arrival, as in a storm of probes, and so broke the promise of 3 s.
The likely cause is that [back-pressure](back-pressure.md) then counted only how late events were read, and not late timers. It now counts both, and [later runs of one shard](light-peer-profiles.md#a-path-dies) left at most 2 peers silent.

**Not adopted.** The trial serves only callers that need nothing of each other. A product must also:

- place a caller by its certificate's address, so that all its tunnels meet in one shard;
- pass relay entries, discovery and dials between shards, where they are now synchronous calls;
- share one probe budget, load and body of evidence;
- fan out the status, reloads and upgrades;
- have the simulation step the shards in a fixed order.

## Shards that run while the mesh waits

With 50,000 hosts at a lighthouse, `lanes` was 5.6 s of the control goroutine's 12.2 in the first 15 s of their arrival. Once all were in it was 7.1 of 10.5.

| Option | For | Against |
|---|---|---|
| A mesh for each shard | Moves everything | The five points above |
| A goroutine for each shard of `lanes` | The mesh never waits | The mesh and a driver both steer a tunnel, and share its peer's `Record` and discovery. Each of the mesh's calls needs a lock, and the simulation could show no race. Not built |
| **Fork and join within `Tick`** | The mesh needs no lock, and the simulation calls the shards in order | The mesh's own work stays serial |

- **Only light tunnels are dealt out,** and only from 1,024 tunnels. One that wants lanes, is relayed or counts NAT sessions is in the main shard, which runs alone. So schedulers, lane indexes and jobs need no lock, and a filer with 900 peers steps as it did.
  A step that finds a heavy flow stops there, and is done again after the join.
- **The plane's events are posted to the shard,** at the cost of one look-up. Reading a ping's event was as dear as the steps.
- **The control goroutine takes shards too,** and there are two for each goroutine. So it never waits for one that has yet to get a core. Under 64 events and timers it wakes nobody.
- The probe budget, the host's load and lag, the index table's writer and the random sources got a mutex each.

The race detector found nothing in `TestShardedHubFailsOverAndOpensLanes` with a goroutine for each shard, nor in a real lighthouse with 1,400 peers through a dead path, a join and a crash.

| First 12 s at 50,000, CPU-seconds | In shards | Of which on the control goroutine |
|---|---|---|
| An arrival | 4.8 | 1.7 |
| After a crash | 15.3 | 4.7 |

That goroutine was then 66 and 70% busy, where it had been 81% in an arrival. **But the hub's eight cores were then the limit,** so [the time fell by far less](fifty-thousand-hosts.md#figures).
