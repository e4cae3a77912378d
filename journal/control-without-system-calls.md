# A control goroutine that is behind makes no system calls

**Problem.** 10,000 peers took over 5 s to arrive at a hub with 8 cores, of which it used 3.3. Its one control goroutine was over 90% busy.
In a profile of 6,000 arrivals that goroutine spent 230 µs on each: 33% in sends, and 15% in finding the route to the caller.

**Method.** `lanelab crowd --peers 10000 --hub-cores N --events path,crash --watch 4s` on a quiet 32-vCPU AMD EPYC VM, against 0a1fe196, builds in turn, on fresh seeds.
The crowd's busiest thread was at most 43% busy and 0.11 s late, so it was not the limit. The runs of both changes on 8 cores, and those before, were profiled.

| Hub's cores | Build | All arrive, s | All are back after a crash, s | A path dies just after the arrival: flows silent for over 3 s |
|---|---|---|---|---|
| 8 | Before | 5.55, 5.85, 5.02 | 8.86, 6.98, 7.78 | 969, 958, 2,370 |
| 8 | Routes alone | 5.19, 4.73, 4.91 | 8.87, 7.87, 6.98 | 2,362, 2,298, 2,342 |
| 8 | Outbox alone | 4.19, 4.15, 4.27 | 6.78, 5.88, 6.39 | 349, 324, 366 |
| 8 | Both | **3.47, 3.85, 3.52** | 5.88, 6.65, 5.88 | 903, 313, 902 |
| 2 | Before | 6.54, 7.43, 6.58 | 6.97, 8.38, 6.88 | 181, 256, 7 |
| 2 | Both | 5.40, 7.59, 6.53 | 6.49, 6.79, 6.89 | 0, 0, 0 |

## The changes

- **`pump.Outbox`** takes lane control, handshakes, recv_errors and punches, and another goroutine sends them, 32 at a wake-up. Anything else has a counter in a sequence that the data path's threads share, and may be those threads' own data.
  That is sent at once, after whatever waits for the same address. Otherwise a test could pass the reply that makes its tunnel.
- **Routes are looked up before a handshake reaches the control goroutine** (`uplink.Set.Foresee`). A flood beyond 512 goes without, and so is read as fast as before.
- **Key exchanges take half the cores, with no limit of four.** That is the same on 8 cores, and was not timed on more.

Both work only once the goroutine has had work waiting for 20 ms. A probe's time of leaving is read as it is sealed, and paths are compared by fractions of a millisecond.
A host that keeps up so sends as it did, with no further wake-up. The simulation has no outbox.

## Wrong guesses

- **Look the route up in the handshake's job.** In a storm the first thing sent to a caller is "later", which leaves before its job is queued and needs the route too. That was 0.19 s of the 0.21 s spent on routes.
- **One system call for a turn's messages.** They leave from many sockets, and most of a send is the kernel's work for the datagram. They are moved, and not made cheaper.
- **Time it on four cores.** The crowd is then the limit, and the hub is seldom behind.

## What is left

**The target of 3 s is missed.** The control goroutine is still 76 to 85% busy in an arrival. Of the 1.6 s that it runs in 2 s:

| Part | s | A way out, untried |
|---|---|---|
| Replies to tests | 0.32 | They have a counter of Nebula's session, so are sent at once, after the outbox. One to a Laneway could be posted |
| Routes of the handshakes that found the 512 places taken | 0.22 | Say "later" only once the route is known |
| Allocation, which overlaps the others | 0.35 | |

Single runs on a host that took some of the VM's time: six workers gave 4.2 s, and with `GOGC` at 400 as well, 5.1. Neither was kept.
After a crash the first peers learn of it only from their next ping, and half are back in 2.4 s. In one run each, a relay's pairs all met in 6.6 s, and 10,000 pings a second took 90% of a core.

**A path that dies in the seconds after an arrival** leaves flows [silent for over 3 s](bugs/late-hub-fails-over-slowly.md), before and after. In two of three profiled runs here the control goroutine was then under half busy, so shards alone would not cure it.

## Toward shards of `lanes`

`lanes` called the mesh by 15 functions, some in the middle of a step. Eight are now events, which the mesh takes in its next turn, and four are snapshots.
The simulation and 50 end-to-end tests of NATs, links and MTUs passed with no change. That shows that nothing depended on the calls being synchronous.
Still shared are `Remotes`, which reads discovery, `Submit`, `Condition`, the probe budget, the `uplink.Set`, and a relayed driver's look at its hop's.
