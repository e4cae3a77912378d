# A busy server on shaped paths, timed

**Problem.** [One run](busy-server.md#real-daemons) gave 300 clients on 8 × 250 Mbit/s 0.5 Gbit for each server CPU-second, where da8302b has about 1.0 and the rival 1.5. That looked like a regression.

**It is none.** The 0.5 had the clients' daemons on two cores, and the 1.0 on thirty. Below, the binaries took turns on a busy VM, with the server on two cores and the clients on four.

| Gbit/s; Gbit for each CPU-second | Laneway | da8302b | The rival |
|---|---|---|---|
| `busy/300/shaped`, 667f8328 | 1.86, 1.55, 1.50; 1.65, 1.54, 1.85 | 1.15, 1.28, 1.18; 0.81, 0.88, 0.91 | 1.73, 1.39, 1.18; 1.39, 1.75, 1.82 |
| Its longest stall, s | **3.0, 6.8, 6.9** | 4.5, 5.1, 7.5 | 2.5, 2.5, 4.0 |
| `busy/100/shaped` | 1.87; 1.36, 1.49, 1.31 | | 1.82; 1.46, 1.47, 1.46 |

Tests shared those cores in the last two rounds of 300. So Laneway is level with the rival, and **the target of beating it is missed**. Its longer stalls on starved clients were not traced.

On a quiet VM of 32 cores, dce75b3b carried 1.85 Gbit/s in each of three runs, at 0.93 to 0.94, with stalls of 0.7 to 1.1 s. da8302b had 0.92 on such a VM before. The rival was not run there, and 1,000 clients nowhere.

## Where the CPU goes

With 300 clients, system calls have 58%. Writes of acknowledgements to the device, inside which TCP sends, have 23%, sends 21%, the cipher 13%, control 11% and reads of the device 8%.
On the quiet VM the server used both cores at 0.87 Gbit/s, and at 1.85. The likely cause is that it serves each acknowledgement as it comes, so that batches form only once it is behind.

Reading the sockets that bring acknowledgements only at a tick was tried, in `experiments/crowd-streams/acknowledgements-at-ticks.patch`.

| Tick, on `busy/100/shaped` | None | 0.8 ms | 4 ms |
|---|---|---|---|
| Gbit for each CPU-second | 1.36, 1.49, 1.31 | 1.43, 1.48, 1.85 | 1.62, 1.40, 1.78 |

The ranges overlap, and the wait would slow window-limited transfers and calls on those sockets. It was not adopted.

## As many paths as clients

A crowd's scheduler runs for three timeouts once in 2 to 18 s, and so seldom moves a lane. These are simulated endless transfers on paths of 50 Mbit/s, from 2 to 8 s, over three seeds.

| % of capacity; control datagrams a second | 30 clients, 32 paths (at most 94%) | 60 clients, 32 paths | 100 clients, 8 paths |
|---|---|---|---|
| Today | 66–74; 2,000 | 74–87; 1,600 | 100; 1,700 |
| No rest | 87–91; 4,400 | 97–99; 2,700 | 100; 2,200 |
| Rest only when its own flows fill every candidate | The same, as one flow never does | | |
| No rest, and three times the trains | 94; 5,300 | 99; 6,500 | 100; 3,400 |

Real daemons that pull files gained nothing from it, on `net/clients=30,paths=32,mbit=50,rtt=1ms`.

| Gbit/s, of 1.6 | Today | No rest | da8302b |
|---|---|---|---|
| The quiet VM, where the server is saturated | 0.87, 0.87, 1.03 | 0.88, 0.85, 0.83 | |
| The busy VM | 1.15, 1.00, 1.00 | 0.88, 1.06, 0.99 | 1.11, 1.05, 1.06 |
| An earlier series there | 0.91, 0.96 | | 1.02, 1.03 |

So it stays in `experiments/crowd-streams/schedulers-without-rest.patch`. Long transfers with real daemons are the trial that it lacks. [A later entry](star.md) fills those paths another way.
**In this case today's code is slightly behind da8302b,** with 0.73 to 0.90 Gbit for each CPU-second against 0.92 to 1.00, and nearly twice the memory. That was not traced.

## Two tests made strict again

`TestBusyServersClientsLeaveFaultyPaths` again requires that no transfer is on a faulty path after 3 s. It had been loosened to allow a return to one, which hid a fault:
a transfer left a sound base for a new lane that lost 30%, since quick transfers, and those whose base loses 5%, need no proof.

| In a crowd | Seeds of 30 that fail with lossy paths |
|---|---|
| As before | 3 |
| Quick transfers wait for a proof | 3 |
| A lossy base excuses no proof | 4 |
| Both, as adopted | 0 |
| [The shared loss](crowd-streams.md), with its count of busy tunnels | 2 of 3. It raises the loss that a path is allowed |

Every row also had that patch's wait for spaced probes. The final code has not, and passed 40 seeds. The share of 32 paths that 30 or 60 clients fill did not change.

`TestLateServerIsSentFewProbes` was committed with a limit of 600 control datagrams a second, where 200 was meant. A hub that had been stopped fired its timers before it read its sockets, and so probed peers whose reports were waiting there.
Lane timers now wait 1 ms after such a stop. That took 274 to 164, and the limit is 200. A simulated host reads its whole backlog in no time, so a real one will gain less.

`TestOverloadedServerIsNoFault` failed on seed 34 of 40. The final code passed all 40 without that wait, which may be chance.
