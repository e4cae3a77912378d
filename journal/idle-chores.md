# What a daemon does with nothing to do

**Problem.** An idle daemon took 0.7 ms a second, which is 6% of what a render host uses in [the night](night-cpu.md#what-is-left). The check of routes alone was 3.5% of a render host.

## Where it went

Six idle hosts with two peers each, at 5dee59b1, under `perf` with kernel time for 15 s. One of them was under `strace` too.

| | % |
|---|---|
| Go's scheduler | 34 |
| Its monitor | 10 |
| The check of routes, each second | 21 |
| A socket in that check, to find an IPv6 source on a host with no IPv6 route | 6 |
| The memory limit, every 2 s: twelve files, of which three could exist | 8 |
| The rest of the sweep | 5 |
| The list of addresses to advertise, every 5 s | 5 |
| The host's load | 3 |
| The control goroutine | 3 |

**A wrong guess:** that the timers only needed aligning. They began together, so most already fell on one moment in each second.
But each goroutine that woke there woke another thread, up to five, and four of the seven goroutines had nothing to do.

## What was kept

`experiments/idle-hosts/run 30` runs six hosts of each build side by side, on four cores of a VM that was busy with other work. Each row adds to the one above, and cells are three runs.

| | Idle: µs a second | Switches a second | With 33 pings a second: ms a second | Switches |
|---|---|---|---|---|
| 5dee59b1 | 1,047, 899, 767 | 28, 27, 24 | 19.1, 19.8, 17.0 | 414, 409, 420 |
| The IPv6 source is found by raw calls | 795, 987, 766 | 24, 26, 22 | 19.7, 20.0, 17.0 | 420, 407, 414 |
| Only the files of each cgroup's version are opened | 824, 956, 781 | 24, 25, 24 | 19.2, 20.1, 17.0 | 418, 407, 416 |
| Addresses are listed only after the kernel announces a change | 641, 605, 591 | 17, 14, 19 | 19.5, 19.9, 17.1 | 413, 400, 408 |
| One `timerfd` and one goroutine make all checks (`chore`) | **324, 328, 267** | **1.8, 1.9, 1.6** | 19.3, 20.1, 17.2 | 403, 393, 401 |

**An idle host takes a third of the CPU, and a fifteenth of the switches. A host that carries pings gained no CPU that shows**, and 4% of its switches.
We guess that its threads and caches are warm, so that the chores cost it less to begin with.

- The first two changes gained no CPU beyond the noise. They stay because they only leave work out: three calls that woke the monitor, and three opens in twelve here, or a third of them under cgroup v2 alone.
- The list of addresses cost far more than its 5%. We infer that this is because its ordinary system calls woke the monitor. A new address is now noticed after 2 s, or 3 s in a flood of changes, where it took up to 5. The wait lets one be removed and put back unseen.
- Every other period is as it was. A check that may wait for a disk or a link only decides on the shared goroutine, and then wakes its own. The sweep and the check of routes run there whole, so on a hub each can delay the other by its length. The look after an announced change waits only for a check of routes that is under way, as before.

Scenes with 102 hosts on those four cores, on three seeds in turn, the old build first:

| | 5dee59b1 | With all four |
|---|---|---|
| CPU-seconds a Gbit: render hosts | 4.01, 2.99, 3.54 | 3.20, 3.07, 3.40 |
| The busiest filer | 2.44, 1.89, 2.24 | 2.16, 2.04, 2.19 |
| Times the limit | 1.64, 1.36, 1.66 | 1.50, 1.43, 1.64 |

No job stalled or failed. The nights differ by more than the 4% that could be gained, so **they show no harm, and no gain.** It was not run at 900 hosts.

## What is left

- **The check of routes** still repeats every look-up each second, since a slower one would be a slower repair. A host with no rules for ports or sources now makes fewer, by a change for hubs that these figures lack.
  One write could carry all of a check's requests. That was not built.
- A host in a fleet still has Go's timers for its summaries and its gossip. It was not measured.
