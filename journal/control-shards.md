# Shards of the control plane

**Problem.** One goroutine runs all control. With [the work for each event bounded](one-hub-for-ten-thousand.md), would more help?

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

**Not adopted yet.** The trial serves only callers that need nothing of each other. A product must also:

- place a caller by its certificate's address, so that all its tunnels meet in one shard;
- pass relay entries, discovery and dials between shards, where they are now synchronous calls;
- share one probe budget, load and body of evidence;
- fan out the status, reloads and upgrades;
- have the simulation step the shards in a fixed order.

Sharding only the lanes' drivers was weighed and not built. Their steps were about a quarter of the control goroutine's time in an arrival.
