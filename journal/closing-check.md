# Closing check: the promises, from a record

Five runs of `lanelab chaos --path-mbit 50 --real-clients`, judged by a model that wrote none of the code. Each had three Laneway
hosts and three Nebulas on 8 paths, with numbered UDP, checked TCP, curl, rsync and iperf3. The 32-vCPU machine was busy with other
work. A second script, which shares nothing with the checker, read each record. The checker was not changed.

**No run passed outright.** In the last, of 30 minutes, four promises held. The fourth held for UDP and was broken for TCP.

The TCP stalls were explained later, and the checker changed: see [long timeouts](long-timeouts.md).

## The 30-minute run

Commit `85985d4`, seed 121697949, with Nebula 1.9.5, 1.10.3 and 1.11.1, beside benchmarks and the test suite. It had 401 path faults
and 136 host faults. The checker failed it for 7 TCP stalls and 2 refused iperf3 runs. No flow's list of gaps was full: the longest had 726.

| Promise | Verdict | Figures |
|---|---|---|
| 1. Once, from the right peer | Held | None doubled, corrupt or from another sender, of 6,639,043 datagrams at Laneway hosts |
| 2. In order | Held | Between Laneway hosts, 0 of 3,171,048 were out of order. From stock senders 92 of 3,467,995 were, at times all within 0.09 s of a handshake, as documented |
| 3. One tunnel, stock's bytes | Held | 12,932,723 datagrams to stock hosts: none foreign, no spraying, and two tunnels in use for 0.03 s at most |
| 4. UDP resumes in 3 s | Held | Outside host faults, the worst gap was 0.42 s between Laneway hosts. With a stock peer it was 1.22 s on a dead path, and 1.88 s when another had been flapping |
| 4. TCP resumes in 3 s | **Broken** | 8 stalls of 3.50 to 4.55 s began with no excuse. One was between Laneway hosts |
| 4. TCP is byte-exact | Held | No wrong byte in 25.3 GB compared. Of 26,333 transfers, 205 failed with nothing received, all at or just after a kill of one of their hosts |
| 5. No orphans | Held | 24 tables on each of 3 hosts were empty, and every pair could talk before the close |

TCP stalled for over 3 s 1,788 times in pairs with a Laneway host. They are sorted here by time alone, since the record holds neither
a flow's path nor TCP's timers.

| The stall began | Laneway pair | With stock | Worst |
|---|---|---|---|
| Within 3 s before, during, or within 1 s after a fault of one of its hosts | 267 | 1,095 | Laneway pair: back 6.2 s after the host. With stock: 27 s after, and one stall of 39.7 s spanned two faults |
| As a path dropped large packets, which is outside the promise with stock | 0 | 340 | 19.6 s. UDP stalled too, for up to 7.5 s |
| As a path lost 30% or flapped, likewise outside | 0 | 78 | 13.8 s |
| 1.5 to 8.6 s after a pause (5) or kill (1) that the connection lived through | 1 | 5 | 4.55 s; 4.25 s in the Laneway pair |
| With no such fault | 0 | 2 | 3.50 s and 4.34 s, on one connection |

- **The six** fit TCP's long timeouts after an outage, as in the earlier runs. That is inferred. The pair's UDP had no gap over 0.4 s in them.
- **The two are unexplained.** A new 93 kB download from Laneway to Nebula 1.10.3 took 7.87 s, from 762.8 s, which was 45 s after the last
  fault of either host. A blackhole hit the pair at 763.8 s, and UDP was back in 0.33 s. Four other downloads between the two hosts began
  and ended in that time, in 0.22 s or less each. So the tunnel's failover was not slow, but this flow missed the 3 s, and the exception in
  `docs/promises.md`, for a connection backed off from an earlier outage, does not cover it. The checker excused the second stall, since a
  path began to lose 30% 1.8 s into it.
- **The 205 failures.** 201 could not connect while a daemon was dead. One curl was reset after its server's Nebula was killed.
  Three iperf3 runs found their server busy, just after the client's Laneway had restarted. The server was probably still waiting
  on the run that ended 0.1 s before the kill; that is inferred.
- With no host fault, a 4 MiB download took up to 2.9 s between Laneway hosts, and 21.3 s with a stock end.
- Resident memory, read once a minute, peaked at 75 MiB. The oldest process sampled, at 541 s, held 70 MiB and was still gaining
  about 1 MiB a minute. Kills kept the processes too young to show whether that levels off.

## The earlier runs

Run A was meant to last 30 minutes, and was interrupted since its commit had been superseded.

| Run | Commit | Seed | Length | Load average, median and peak | Path and host faults | Result |
|---|---|---|---|---|---|---|
| A | `a124fa1` | 687898941 | 18.5 of 31 min | 88, 324 | 245, 85 | No verdict: an interrupted run saves no record |
| B | `a124fa1` | 380883763 | 3 min | 218, 324 | 39, 13 | Promises 2 and 4 broken |
| C | `a124fa1` | 380883763 again | 3 min | 117, 173 | 39, 13 | Promises 2 and 4 broken |
| D | `f13d7de` | 956816239 | 3 min | 102, 127 | 40, 13 | Promise 4 broken |

B to D used Nebula 1.6.1, 1.9.5 and 1.11.1. They sent 3.25 million numbered datagrams. Pairs with a Laneway host made 7,941 transfers
of 10.1 GB, of which 7.5 GB were compared byte by byte; the rest was iperf3's.

## Verdicts of B to D

| Promise | Verdict | Figures |
|---|---|---|
| 1. Once, from the right peer | Held | None doubled, corrupt or from another sender, of 1,809,283 datagrams at Laneway hosts |
| 2. In order | **Broken** in B and C, held in D | Between Laneway hosts, 1 of 310,319, 4 of 310,825 and 0 of 321,224 were out of order. So were 152 from stock senders, all within 1 s of a handshake, as documented |
| 3. One tunnel, stock's bytes | Held | 3,981,081 datagrams to stock hosts: none foreign, no two tunnels in use for over 1 s, no spraying |
| 4. UDP resumes in 3 s | Held | Worst gap 0.52 s between Laneway hosts, and 0.65 s with a stock peer on a dead path |
| 4. TCP resumes in 3 s | **Broken** in all three | 1, 8 and 2 stalls, of 3.01 to 25.6 s |
| 4. TCP is byte-exact | Held | No wrong byte, and no connection lost. 99 could not start, since their own daemon had been killed |
| 5. No orphans | Held | 24 tables on each of 3 hosts were empty after every run |

Outside the promise, a path that drops large packets stalled a pair with a stock peer for the whole fault: up to 7.1 s for UDP, and
13.5 s for TCP. With a stock end, a 4 MiB download took up to 23 s with no host fault; between Laneway hosts, 2.7 s.

## Why B to D broke

**Order.** All five datagrams went from the same Laneway host to the same other, while a path reordered and duplicated.
In B, six of that pair's lanes moved by choice within about 0.1 s of it. That fits the bug that `ed7b950` fixed just after `a124fa1`:
a fragment that overtook its first was held for a marker, and completed its datagram late. This is inferred, since the record does not
say which flows are fragmented. D has the fix, but one clean run of 3 minutes on another seed is weak evidence.

**TCP.** All 11 stalls were on connections that had just lived through a pause, kill or partition of one of their own hosts. During
them the same pair's UDP had no gap over 0.5 s, but for further host faults.

- D, two of 13.3 s, shown by `ss -ti`. A path to a stock peer dropped large packets for 5.9 s and the peer then restarted, which left TCP at
  its fifth back-off. The retry arrived, and its ACK fell into a blackhole that Laneway left in 0.41 s. The next timeout was 13.06 s.
- C, 25.6 s, between Laneway hosts, 2 s after a pause of 3.8 s. A timeout of 8.5 s, a retry inside the partition that came next, and
  a doubled timeout add up to it. This is inferred.
- B, 4.08 s, and C's other seven, of 3.0 to 6.8 s, are put down to the same long timeouts, without proof. In run A, `ss` did show
  timeouts of 3.4 to 5.7 s on three connections just after a pause, since packets that waited in the frozen host count as round trips.
- A wrong guess: that the lab's own pacing of TCP made the gaps. Ten minutes of `ss` showed no socket waiting 3 s on it.

No daemon was changed for this. `docs/promises.md` now says that the 3 s are the tunnel's, which is narrower than "flows resume within
3 seconds". The checker still counts such stalls, so a long run should be expected to exit with status 1.

## What run A still showed

`laneway status --json` was read from each Laneway host about once a second.

- No daemon exited by itself, and all 28 restarts after SIGKILL worked, 14 of them Laneway's. So did the 13 in B to D. Two earlier
  runs had aborted at a restart; that did not recur, and its cause is unknown.
- Descriptors stayed at 339 or 340, goroutines at 74 or fewer, and resident memory under 95 MB. Memory was still rising in the
  longest-lived process, from 68 MiB at 71 s to 84 MiB at 578 s. Kills keep processes too young to show whether it levels off.
- A stock peer had two or three tunnels in 360 of 8,751 samples, and never a lane.
- No host key was in a log or a status, and the control socket's mode was always 0600.

## What the checker misses

| Gap | In B to D |
|---|---|
| A stall with a stock peer is excused if any path is lossy, flapping or dropping large packets, whether the pair uses it or not | That was 57 to 71% of the time. UDP gaps over 3 s were counted apart: 10, 11 and 8 |
| A stall that touches a host fault may last 60 s beyond it | UDP was back within 1.4 s of the host, or 3.5 s when a path also dropped a stock pair's large packets. One TCP stream took 27 s |
| A flow lists only its first 4,096 gaps of 200 ms, and only the list is judged | Not reached. But one stream had 480 in 3 minutes, so it can be in 30. Read `longest_gap` for a full list |
| curl, rsync and iperf3 have no record of gaps, and iperf3 is credited with its bytes if it exits cleanly | Their times were read instead |
| Order and copies at a stock receiver are not judged, nor is the order in which Laneway sent | No copies. 99 of 779,726 were out of order, which the record cannot lay on sender, path or receiver |
| Tables get 45 s or more to empty, and only after the last close | "At once" and "within 12 s" are not tested |
| Only headers and the fields of message 1 are compared with stock's | Sealed bodies and message 2 are not |

## What no such record can test

The fleet is small, static, IPv4 and on default settings, and nobody in it is hostile. These rest on other tests, or on review:

| Source | Claims |
|---|---|
| The project's goals | 20 Gbit/s, 2 million packets a second over lanes 40 ms apart, and 900 peers restarting at once |
| `docs/promises.md` | False sources and moved packets; that a move by choice loses nothing; seven dead paths of eight; NATs; every other way for a tunnel to end |
| `docs/migrating.md` | Swapping binaries and rolling back, lighthouses, relays, gateways, firewall rules, reloads and old configurations. Only the mixed fleet, the move off a dead path to a stock peer, and TCP's survival of a restart were exercised |
| `docs/protocol.md` | Key derivation, rekeying, limits and the bytes between Laneway hosts. Epochs, legs and markers were tested only by their effect on order |
| `SECURITY.md` | Everything that needs an attacker: forgery, floods, revocation, secrecy and the bounds. Copies made by the network were tested |
| `README.md` | Not checked |
