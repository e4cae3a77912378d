# An idle call

**Problem.** A small call took 1.3 times as long as through Nebula. The light worker waited in the runtime's poller, [which spares CPU](light-traffic.md). That puts two more epoll sets on the path, wakes a second thread,
and loses the kernel's hint that the waker's core is about to be free.

`lanelab bench rpc-idle`, on 4 cores of a busy Zen 5, over 4 seeds:

| The light worker waits | Median µs |
|---|---|
| In the poller | 624 (562–634) |
| In an ordinary `epoll_wait`, whose return wakes the runtime's monitor | 570 (461–653) |
| **In a raw one, keeping its P** | 502 (414–568) |
| That, locked to its thread | 466 (458–538) |
| Nebula 1.11.1 | 480 (396–537) |

**Decision.** It waits in a raw call for up to 250 ms after a packet, and then in the poller, so an idle daemon is never woken. With `GOMAXPROCS` set there is no P to spare, and it keeps to the poller.
`pings` takes the same CPU as before, and `absent-few` 61 ms a second against 51, where Nebula takes 84.

| Later sittings, median µs | Before | After | Nebula |
|---|---|---|---|
| The same 4 cores, 10 seeds | 528 (401–744) | 445 (365–587) | 480 (441–590) |
| All 32, 7 seeds; da8302b had 605 | 679 (536–826) | 565 (473–728) | 614 (468–798) |
| A quiet Zen 3, 3 seeds, against da8302b | 579 (561–606) | **621 (587–645)** | Not run |

So it is level with Nebula on one machine, and **gained nothing on the other**, which was not traced. A call after more than 250 ms of silence is as slow as before.

**Wrong guess.** The plan was to pin the worker to the core that woke it. `SO_INCOMING_CPU` read −1 on our unconnected sockets, and TUN has nothing like it.

## Timed again, on more seeds

[The 1.06](checks/first-windows-timed.md) came from three seeds, whose ranges overlapped. These trials took 1 s each, in turn.

| Median µs | A quiet 32-vCPU EPYC, 15 seeds | 4 cores of a busy Zen 5, 12 seeds |
|---|---|---|
| No tunnel | 231 (212–259) | |
| Nebula 1.11.1 | 640 (554–787) | 592 (446–1,862) |
| **Laneway** | 644 (593–1,180) | 574 (377–1,265) |
| Waiting in the poller | 656 (599–853) | |
| Locked to its thread | 610 (547–703) | 566 (439–792) |
| Polling for 200 µs before it sleeps | 618 (552–888) | |

So the ratio is 1.01 and 0.97: level, within a noise of several percent, with no change to the wait.

A trace of system calls on the Zen 5 showed about 30 to 40 µs for each of the four hops, from the end of the wait to the send or write, and 30 to 50 µs before it to wake a halted vCPU. Two thirds of the daemon's samples were in system calls.

**The lock was not kept.** It gained 5% on one machine and 1% on the other, both within the ranges. It adds a hand-over between threads to each wake from the poller, and that cost to light traffic was not measured.
