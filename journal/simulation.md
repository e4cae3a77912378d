# The simulation

## The problem

The promises break in orderings that the namespace lab meets rarely and cannot repeat: a close that crosses a lane handshake, two
handshakes that cross over paths of different lengths. And 1,000 daemons are too many for CI.

## The choice

`internal/sim` runs the real plane, mesh, lanes and lighthouse code of every host in one goroutine, on one heap of timers. It
stands in only for the daemon's goroutines, the sockets and the device. Keys, indexes, jitter and faults all come from the seed.

- **Real goroutines under `testing/synctest`** would cover the daemon too, but the scheduler's order is not seeded, so a failure would not replay.
- **A model of the data path** would be faster, but the order guard and replay windows are what the promises are about.
- **Fake ciphers** would save the quarter or so of `TestTenThousandCyclesLeaveNothing` that goes on X25519, but then no test could show that a forged or reflected message fails.

None of the three was built.

```
go test ./internal/sim                                # seeds 1 to 3 of every scenario
go test ./internal/sim -run Promises -sim.seeds 200   # a sweep
go test ./internal/sim -run Promises -sim.seed 43 -v  # one seed, with every host's log
go test ./internal/sim -run SiteRestart -sim.hosts 5000
```

| Promise | Check |
|---|---|
| Once, under the right keys | Every delivery in every scenario is compared with what was sent, and where to |
| In order | The same. Its stock hosts run our order guard, so they are held to it too |
| One tunnel and stock's bytes for older peers | `Agree`; `WatchStock` reads each datagram to a stock host |
| Resumed within 3 s | Each flow's longest stall, in `failover_test.go`, `lanes_test.go` and under random faults |
| No orphans | `Empty` after each of nine endings; the heap within 64 KiB after 10,000 cycles |

`TestChecksCatchPlantedFaults` shows that the checks can fail. `TestSeedReplaysExactly` compares a digest of the time, addresses and bytes of every datagram.

## What it found

| Fault | Where |
|---|---|
| Test requests locked in step with a periodic sender, and moved a healthy tunnel | [stock-failover.md](stock-failover.md) |
| Two hosts closed each other's primary tunnel in a loop | [admission.md](admission.md) |
| A restarted hub sent one recv_error for a whole batch of peers | [admission.md](admission.md) |
| A stock sender that used two crossed tunnels within 4 ms, over different paths, had its first packets delivered after later ones (1 seed in 200) | `stockRank` in `internal/plane` ranked tunnels by first arrival. It now treats a second tunnel that appears at once on another path as late |

## Where the simulation itself was wrong

- It held stock receivers to the order promise, which is not made for them. For a while they only counted, but they run our guard, so that could
  have hidden its faults. The check is back: see [review-style.md](checks/review-style.md).
- Its stock hosts took one roam in 20 ms, as our data path reports them, where Nebula takes each. That made port searches look
  worse than they are. A test request from a stock peer now always roams, in the daemon too.
- The heap check read 626 KB of growth in one run and 17 KB in a shorter one. Most of the profile was the runtime's own memory. On
  one processor, so that the runtime starts no more threads, it passes.
- Building and checksumming test packets took a quarter of the run, so each flow now patches a template.

## What it cannot show

Its stock hosts are our own code with the extensions off. They have none of Nebula's Time check, its 1.6.1 rule for crossed
handshakes, or its recv_error for duplicates, so agreement with Nebula rests on `e2e`, which runs the real releases. Races between threads are
the lab's job too. Packets cost no CPU time, so no figure here is a host's speed. Traffic was only UDP at first: [simulated-tcp.md](simulated-tcp.md) adds TCP.
