# Closing check: the promises, from a record

[The second closing check](closing-check-2.md) succeeds this one.

Records of `lanelab chaos` and `lanelab drill`, each judged by a model that wrote none of the code or the checker, with scripts that share
nothing with the checker. They agreed with its verdicts on the four chaos runs and four drills that are set out in full below.

**In one chaos run of `d15646c`, all five promises held, as [the manual](../../docs/promises.md) scopes them.** The worst stall that counts took 1.71 s, and
2,143 stalls over 3 s were excused, all but 3 by a fault of one of their hosts. One pass does not show that the misses are gone: about every other run passed
before [the work on stalls](../stock-stalls.md). The drills were not repeated after `f3b037d`. A review found [a regression in relaying](#review-of-2024487) at `d15646c`.
`0465e97` fixes it, as checked on real daemons, but an idle relayed pair of Nebulas again waits about 13 s after one of them renews its certificate.

Promises 1, 2, 3 and 5 held in every run of this table.

| Run | Commit | Promise 4 |
|---|---|---|
| Chaos, 30 minutes | `0465e97` | Passed |
| Chaos, 30 minutes | `d15646c` | Passed |
| Chaos, 30 minutes | `0f02582` | **Failed.** 1 stall of 3.41 s, in 1 incident, all with a stock peer |
| Chaos, 30 minutes | `f3b037d` | **Failed.** One incident with a stock peer stalled three TCP connections for 3.05 to 3.29 s |
| Chaos, 30 minutes | `aa798e7`, before a review's fixes | Passed |
| 900 hosts, 4 cores for each 10 | `f3b037d` | Passed, but 152 connections that stock opened during a blackhole waited 3 to 12.4 s, and are not judged |
| 900 hosts, 2 cores for each 10 | `f3b037d` | **Failed.** 26 stalls of 3.00 to 6.98 s, none during a blackhole |

## The repeat at `0465e97`

After the fix to relaying, an author started the same command once, on the fresh seed 240100318, with Nebula 1.6.1, 1.10.3 and 1.11.1. There were 403 path faults and 137 host faults.
The author also ran the checking model's script on the record, unaltered. It and the lab's checker found that all five promises held.

The worst stalls that count were 1.81 s for TCP and 0.76 s for UDP with a stock end, and 1.12 and 0.58 s between Laneway hosts. 2,060 stalls over 3 s were excused, all but 2 by a host's fault, and the worst took 14.82 s.

## The run at `d15646c`

A model that wrote none of the code built the commit unaltered, and started `lanelab chaos --duration 30m --path-mbit 50 --real-clients` once, on the fresh seed
27657729, with Nebula 1.9.5, 1.10.3 and 1.11.1. There were 401 path faults and 138 host faults. It ran on 8 of 32 vCPUs, which were 75% busy in the
median. The machine's load average had a median of 31 and a peak of 58.

The model wrote a new script from the text of the promises, before it read the checker. Of two earlier records, the script found the known breach in one and none
in the other. On this record it and the checker gave the same five verdicts. There was no miss.

| Promise | `d15646c` |
|---|---|
| 1. Doubled, corrupt or from another sender | 0 of 5,464,328 |
| 2. Out of order between Laneway hosts | 0 of 3,173,214 |
| 2. Out of order from stock, all within 0.1 s of a handshake | 9 of 2,291,114 |
| 3. Foreign datagrams to stock, pairs sprayed, longest overlap of tunnels | 0 of 15,191,182, 0, 0.04 s |
| 4. Worst UDP gap that is not excused: Laneway pair, with stock | 0.48 s, 0.73 s |
| 4. Worst TCP stall that is not excused: Laneway pair, with stock | 1.21 s, 1.71 s |
| 4. Transfers with a wrong byte, leaving out iperf3 | 0 in 26.6 GB |
| 4. Failed transfers: at a kill of their host with nothing received, and others | 228 and 0 of 29,528 |
| 4. Pairs that could not talk at the end | 0 |
| 5. Tables not empty | 0 of 72 |

The 1.71 s stall was from Nebula 1.9.5, whose path died at 1363.0 s. UDP was back in 0.44 s, and the pair's other path overflowed from 1363.7 s. The next worst
took 1.48 and 1.46 s, toward Nebula 1.10.3 as a path died at 1035.4 s.

| Excused stalls over 3 s, and the worst | TCP | UDP |
|---|---|---|
| Met a fault of one of its hosts: Laneway pair | 185, 6.83 s | 136, 4.36 s |
| The same, with stock | 1,078, 13.45 s | 741, 6.69 s |
| A stock pair on a lossy, flapping or narrow path | 3, 4.09 s | 0 |
| Laid on [TCP's long timeout](../long-timeouts.md) | 0 | |

**The exceptions are wide.** A stall of 3 s would have been excused if it began in 14 to 17% of the run for a Laneway pair, and in 21 to 34% for a stock pair.

- A host's fault lasts about 4 s at most, but 118 TCP stalls and 3 UDP gaps went on for over 3 s after it had ended, by up to 9.39 and 4.10 s. Five were between
  Laneway hosts, by up to 3.40 s.
- **Fourteen stalls began after the fault that excuses them had ended**, within the 1 s of slack. All had a stock end, and the worst took 7.05 s. Without the
  slack they would be misses, unless another exception took them.
- Five had already lasted 1.4 to 1.7 s when their host's fault began. Three of them, which shared a cause, were on a narrow path.
- **Real clients stalled too, and are not judged.** Two traced connections from Nebula 1.9.5 that were not the lab's own lost a burst and then sent nothing for 7.03 and 3.26 s.
  They began 3.3 s after a restart and 1.3 s after a partition, so beyond the slack. Both fit a timeout that the outage had left, but the sender's timer was not recorded.
  With no host fault, a real client's 4 MiB took up to 6.0 s between Laneway hosts, and 10.8 s with a stock end.

## The run at `0f02582`

`0f02582` stops an outage from slowing the next failover to a stock peer, in answer to [the miss](#the-miss) at `f3b037d`. An author built it and started the
same chaos command once, on the fresh seed 229359419, with Nebula 1.6.1, 1.9.5 and 1.11.1. There were 400 path faults and 141 host faults.
It ran on 8 of 32 vCPUs. The load average, read from 20 s in, had a median of 29 and a peak of 58.

A second model, which wrote none of the code, judged the record with a faster form of the first one's script. That form reproduces the stalls and verdicts of
the two runs below. The lab's checker gave the same five verdicts. The binary that ran has the same machine code as a fresh build of the commit.

| Promise | `0f02582` |
|---|---|
| 1. Doubled, corrupt or from another sender | 0 of 5,514,325 |
| 2. Out of order between Laneway hosts | 0 of 3,166,862 |
| 2. Out of order from stock, and the furthest from a handshake | 192 of 2,347,463, 0.08 s |
| 3. Foreign datagrams to stock, pairs sprayed, longest overlap of tunnels | 0 of 14,697,533, 0, 0.04 s |
| 4. Worst UDP gap that is not excused: Laneway pair, with stock | 0.65 s, 0.99 s |
| 4. Worst TCP stall that is not excused: Laneway pair, with stock | 1.11 s, 3.41 s |
| 4. Transfers with a wrong byte | 0 in 26.2 GB |
| 4. Failed transfers: at a kill of their host with nothing received, and others | 221 and 0 of 27,185 |
| 4. Pairs that could not talk at the end | 0 |
| 5. Tables not empty | 0 of 72 |

| Excused stalls over 3 s, and the worst | TCP | UDP |
|---|---|---|
| Met a fault of one of its hosts | 1,321, 13.43 s | 893, 7.36 s |
| A stock pair on a lossy, flapping or narrow path | 38, 13.69 s | 2, 4.08 s |
| Laid on [TCP's long timeout](../long-timeouts.md) | 0 | |

Of the stalls excused by a fault, 14 overlapped it for under 0.5 s. The worst took 6.64 s, and 0 of them had Laneway at both ends.

The misses, whose causes were not established:

| At | Pair | Stalls | Faults then, or in the 3 s before (from and to, in seconds) |
|---|---|---|---|
| 1333.7 s | Nebula 1.11.1, laneway1 | 1 TCP, 3.41 s | path 0 flapping 1324.9-1332.2; path 2 blackhole forward 1329.7-1336.7; laneway2 kill and restart 1330.9-1334.4; path 3 blackhole forward 1333.7-1340.0 |

One run on a new seed cannot show that the fix removed the earlier miss, or that it caused these.

## The runs at `f3b037d` and `aa798e7`

`lanelab chaos --duration 30m --path-mbit 50 --real-clients`: three Laneway hosts and three Nebulas on 8 paths, with numbered UDP, checked TCP, curl,
rsync and iperf3. Each ran once, on a fresh seed, on 8 of 32 vCPUs of a busy machine. The checking model built and started the one at `aa798e7`,
and an author the other. One run each cannot show whether the later code is worse.

| | `f3b037d`, seed 339761712 | `aa798e7`, seed 70221193 |
|---|---|---|
| Nebulas | 1.6.1, 1.9.5, 1.10.3 | 1.9.5, 1.10.3, 1.11.1 |
| Path faults, host faults | 400, 140 | 400, 139 |
| Load average: median, peak | 37, 116 | 46, 117 |
| 1. Doubled, corrupt or from another sender | 0 of 6,481,468 | 0 of 6,475,770 |
| 2. Out of order between Laneway hosts | 0 of 3,165,980 | 0 of 3,138,098 |
| 2. Out of order from stock, all within 0.1 s of a handshake | 34 of 3,315,488 | 210 of 3,337,672 |
| 3. Foreign datagrams to stock. None sprayed, and tunnels overlapped for 0.04 s at most | 0 of 12,812,212 | 0 of 13,852,230 |
| 4. Worst UDP gap outside excused faults: Laneway pair, with stock | 0.54 s, 1.62 s | 0.52 s, 1.35 s |
| 4. Worst TCP stall outside excused faults, Laneway pair | 1.12 s | 1.03 s |
| 4. The same, with stock | **3.29, 3.09 and 3.05 s**, and 5.12 s laid on TCP's timeout | 2.02 s |
| 4. Wrong bytes | 0 in 25.9 GB | 0 in 26.1 GB |
| 4. Failed transfers, all at a kill of their host and with nothing received | 257 of 28,347 | 290 of 27,747 |
| 5. Tables not empty | 0 of 72 | 0 of 72 |

At `aa798e7` resident memory, read every 30 s, peaked at 69 MiB, and descriptors at 195. The oldest process had 49 MiB at 186 s and 54 MiB at 641 s.

### The miss

At 923.3 s path 6 died in the direction from Nebula 1.6.1 to a Laneway host, 1.2 s after a partition of that host had ended. The tunnel moved after
1.14 s, but to path 4, which was dead too, and moved again at 1.65 s. UDP was back in 1.62 s. TCP had ordinary timeouts and lost its third
retry, or the answer to it, so it waited 1.7 s more. No exception covers this.

### What was excused

| Stalls over 3 s, and the worst | `f3b037d` | `aa798e7` |
|---|---|---|
| TCP met a fault of one of its hosts: Laneway pair | 251, 8.2 s | 279, 9.2 s |
| The same, with stock | 1,146, 25.8 s | 1,076, 14.7 s |
| UDP met such a fault | 945, 6.4 s | 1,001, 6.6 s |
| A stock pair's TCP, on a path that dropped large packets | 22, 7.9 s | 32, 7.4 s |
| The same, UDP | 3, 5.3 s | 3, 5.5 s |
| A stock pair's TCP, on a path that lost 30% or flapped | 21, 10.8 s | 21, 7.0 s |
| Laid on [TCP's long timeout](../long-timeouts.md) | 1, 5.12 s | 0 |

- The 5.12 s stall lost no segment. A pause of the receiver, over 5 s before, had left a timeout of 4.46 s. The pair changed path several times meanwhile.
- **Some stalls put down to a host fault came after it.** The checker allows 1 s of slack, and 8 and 7 stalls began within it, as a pause or partition
  ended. Nearly all lost a segment or its answer, and then waited out the timeout that the fault had left. Three in each run were between Laneway hosts,
  for up to 4.67 s, so resent tails do not close that case. With stock the worst was 7.29 s.
- With no host fault, a real client took up to 7.1 s between Laneway hosts, and 23.2 s with a stock end.

## The 900-host drill

One plan, on 90 machines, with half of the hosts stock: two blackholes of 10 s, a dead lighthouse, a site cut off for 15 s and a site restarted.
In each run, none of 3.1 million datagrams at Laneway hosts was doubled, corrupt, or out of order from a Laneway sender. Stock was sent nothing foreign,
no TCP byte was wrong, and 8,980 tables were empty. Figures are for pairs with a Laneway host. The commits are as an author reported them.

| | d6 | d7 | d5 | d4 |
|---|---|---|---|---|
| Code | `f3b037d` | `f3b037d` | Before the review's fixes | Earlier still |
| Cores for each 10 hosts | 4 | 2 | 4 | 2 |
| Promise 4 | Held | **Broken** | Held | **Broken** |
| Judged stalls over 3 s, and those in a blackhole | 0 | 26, 0 | 0 | 38, 0 |
| Worst judged stall | 2.10 s | 6.98 s | 2.09 s | 5.22 s |
| In a blackhole, worst UDP gap | 0.70 s | 0.62 s | 0.60 s | 1.02 s |
| In a blackhole, worst stall of running TCP | 1.18 s | 1.13 s | 0.92 s | 1.04 s |
| In a blackhole, a Laneway client's worst wait for a first byte | 2.09 s | 2.19 s | 1.17 s | 2.43 s |
| **Not judged:** stock's new connections in a blackhole that waited over 3 s | 152 of 1,281 | 145 of 1,258 | 152 of 1,273 | 143 of 1,269 |
| Their worst wait. The median was 7.2 s | 12.4 s | 12.3 s | 12.4 s | 12.6 s |
| TCP stalls excused by the cut, and the latest end after it | 507, 22.9 s | 510, 31.3 s | 511, 23.1 s | 502, 24.8 s |
| The same, by the restart | 222, 3.0 s | 255, 9.3 s | 222, 3.1 s | 263, 12.2 s |
| UDP gaps excused by either, and the latest end after it | 671, 1.1 s | 671, 5.1 s | 671, 1.0 s | 671, 4.3 s |
| Connections that failed at the restart, with nothing received | 348 | 335 | 356 | 333 |

- **The unjudged waits are a real gap.** They are about the one in eight that a dead path takes, and two Nebulas fare the same (137 of 960 in d4).
  Laneway does nothing for them. `docs/promises.md` claimed this case until this check, and now leaves it out.
- **The failures come from a lack of CPU.** In d4, 28 stalls began just after the restart and 10 at the closing pings. In each, one end's machine was 1 to
  17% idle, where the median machine was about 50%. In d7, 6 followed the restart, 13 were at the closing pings, and 7 were at neither, all at one stock server.
  One end was at most 15% idle in 24 of them, and 21% and 27% in the others. d6 has the same code and plan, and no machine was saturated under load.
- **Laneway is part of that load.** After d4's restart its daemons used 47% of the saturated machines' process time, Nebulas 15%, and the cluster's own network 29%.
- **Four cores is a looser test.** It is a legitimate one, as ten hosts share a machine, but it was chosen after the drill had failed on two. It
  leaves out failover under overload: an earlier drill on older code had 22 stalls during blackholes, all with one server, whose machine was 5 to 8% idle. d7 had none, so it
  is the better evidence for failover, and the evidence that overload breaks the 3 s.

## Audit of the changes to tests

Every change to what a test judges, from `6c9dff6` to `348e904`.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Chaos excuses a TCP stall by its trace | Partly: it blamed the tunnel for timeouts that an outage had left | **No.** The promise is narrower, and says so. See below |
| That excuse lasts 32 round trips, where it lasted 32 ACKs | Yes, by how Linux lowers the timeout. That this caused the failure that prompted it is inferred | Looser |
| A bad path excuses only the stock pairs on it, and every gap of 1 s is listed | Too lax | Stricter. Twelve streams reached the old list's limit in this run |
| The slowest streams are paced by the clock | Yes: the kernel's pacing left gaps of 1.6 s | The load changed after a failure, but the planted fault below is still caught |
| iperf3's server restarts for each client | Yes: it stayed busy after a kill | Yes |
| A move off a silent port was neither a failover nor a storm's failure | No | **It was not.** In simulation the same 9 moves counted as 9 and then as 0. `e12e12c` counts them again |
| The starved-peer test was rewritten | No reason was recorded | It still fails on the code before its fix |
| Nebula gets a 4 MiB socket in two failover and order tests, and in the fleet tests | Yes on a starved machine: the drops were at Nebula's own socket | Limits are unchanged. Pacing toward an untuned Nebula has less cover, and rests on the flood test and chaos |
| A load runs for 1 s at least, and fewer tests run at once | The first, yes: it could stop before sending | Limits are unchanged, and the machine is less crowded |
| The DNS test waits for the lighthouse to record a name | Arguable: a name does lag its tunnel's first packet, and the product was not changed | It no longer sees that lag |
| Punches have their own socket, and lane handshakes a cost | The design changed | Yes |

**The excuse, under planted faults.** A daemon was built that held only TCP back for 3.2 s at each failover. Runs of 70 s failed it with 21
violations before the change of pacing and 19 after, and excused none. Four scripted traces all passed at first:

| Trace | Now |
|---|---|
| A stall of 30 s, or of 100 s, with a timeout of 1 s | Fail, since `42688f8` |
| One SYN retry, and 40 s later a timeout that a dead path had raised | Fails, likewise |
| A SYN-ACK that a dead path took, and then one more loss | Still excused |

Later changes, to `88069be`:

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `0c8c1ad`: the long timeout excuses only pairs with a stock end | Too lax | Stricter |
| `6d0be14`: a nonce may recur if its tag is the same | Yes: a copy of a sealed datagram is no reuse | It still catches reuse, but no longer a needless copy |
| `09ca4dd`: a ping's socket is woken only for its own replies | It wasted the drill's CPU | The same verdicts, under a lighter load |
| `2e34464`: two cores run two e2e tests at once, not three | By its author's runs, three starved the cores | Limits are unchanged, and the machine is less crowded |
| `2e34464`, `42cd54d`: `TestHealthyLanesStayUp` first waits until both ends are on one tunnel | Yes: it took crossed handshakes for a change of tunnel. The first form of the wait could pass with no tunnel | It no longer watches tunnels during that wait. `42cd54d` only tightens the wait |
| `88069be`: `FuzzChase` lets the pacer drain first | Yes: it took paced first sendings for copies | Nearly, by reading. The drain ends after 10 ms of quiet, and a first copy takes 50 ms or more |

From `9d72c36` to `d9ef61c`, two other models found no existing test less strict. The checker, its faults and its load (`internal/lab/chaos` and
`internal/lab/traffic`) are the same at `d15646c` as at `0f02582`. The model that judged `d15646c` audited `2024487`:

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `TestNebulaPeerIsLedOffALossyPath` waits for the move to be listed, where it looked once | Probably: the port and the list were read at different moments. No reason was recorded | Nearly. The first move must still be for loss, within the same 15 s, but it may now be listed after the port has changed |
| `TestNebulaPeerIsNotLeftTimeToReturnToAReplacedTunnel` also bounds loss at 10% | Too lax | Stricter |
| New: `TestIdleRelayedPairOutlivesTheRelaysNewTunnels`, `TestNoTailIsChasedOnceThePeerHasBecomeNebula` | | Both fail on the commit before. The first loses no packet, so it misses the regression below |

## Review of `2024487`

**At `d15646c`, one lost datagram could cut off a relayed pair of Nebulas. `0465e97` fixes that.** When a peer got a new tunnel, by a restart too, the relay sent it
one request for each old entry, and never repeated it. Nebula marks the entry established as it answers, and then does not ask for it. If that answer was lost, the relay
dropped the peer's frames until the far host asked for the way. The relay now sends such requests only after its own new certificate, and repeats each until it is
granted, up to 7 times in 32 s.

To show it, Nebula A got a new tunnel to a Laneway relay, its answers were dropped for about 1 s, and 8 s later it pinged Nebula B. A model that wrote none of the fix
reviewed it, and ran each case of its column once with each Nebula. An empty cell was not measured.

| First reply, with Nebula 1.9.5 and 1.11.1 | `4f0d83b`, which sends no such request | `d15646c` | `0465e97` |
|---|---|---|---|
| A restarts, and nothing is dropped | 0.15 to 0.26 s | 5 ms | |
| A restarts. B has `punchy.respond`, and still holds its old tunnel to A | 0.16 to 0.26 s | 13.5 to 20.4 s | 0.27 s |
| A restarts. B lacks `punchy.respond`, or has restarted too | 0.13 to 0.26 s | **None in 90 s**, in 4 runs of 4 | 0.06 to 0.24 s |
| The relay renews its certificate | 13 to 15 s | 13 to 15 s | 2 ms |
| The same, but answers are dropped for 35 s, and B lacks `punchy.respond` | | | 13.8 to 14.8 s |
| A renews its certificate, and nothing is dropped | 12.7 s | 1 ms | **12.6 to 13.2 s** |

- At `0465e97` a restart left no answer to drop. After the relay's renewal 3 were dropped, and all 8 in the longer loss. As a control, the same test on the commit before
  again got no reply without `punchy.respond`, in 30 s, and took 13.2 to 13.7 s after the relay's renewal.
- **The fix gives up one gain of `2024487`.** When a Nebula renews its own certificate, its idle ways are not moved, so the pair waits as long as it did at `4f0d83b`.
- `TestRelayOffersWaysUntilGrantedButNotAfterARestart` passes. With the code before the fix it fails on all 3 seeds, for both the missing repeats and the request after a restart.
- The chaos fleet has no relay, so no record shows any of this.
- By reading, a stock peer with any relay entry, even an idle one, loses the quick close of its replaced tunnel, and with it
  [that fix](../stock-stalls.md#4-the-order-guard-dropped-a-stock-peers-return). Idle entries outlive the relay's own renewals, up to 4,096 for each peer.
- No bug was found in the changes to `retire.go` and `chase.go`. The simulation passes with the former undone, and `2024487` adds no test of a repeated close.

## Review of the data path

The changes since `6c9dff6` were read for a way to deliver a packet twice, out of order, corrupt or under the wrong keys, or to leave state behind. None was found.

| Change | Why it is safe |
|---|---|
| Resent tails | They are the same sealed bytes, so the replay window admits one copy. A flow's next packet replaces its tail. They go with their peer, but `status` does not list them, so the check of orphans cannot see them |
| Packed slices | A body moves only into room that earlier datagrams have left, and a bad tag spoils only that room |
| Joining past PSH | Every other header bit must still match, and checksums are verified before the flag is changed |
| Giving way, swaps and turnover | They drop before a sequence number is taken, or move a lane by the usual markers. A second FIN frees nothing twice |

## The earlier runs

| Run | Commit | Seed | Length | Result |
|---|---|---|---|---|
| A | `a124fa1` | 687898941 | 18.5 min | Interrupted, with no record. An interrupted run now saves one |
| B, C | `a124fa1` | 380883763, twice | 3 min each | Promises 2 and 4 broken |
| D | `f13d7de` | 956816239 | 3 min | Promise 4 broken |
| E | `85985d4` | 121697949 | 30 min | Promise 4 broken, by 8 TCP stalls of 3.50 to 4.55 s, one between Laneway hosts |
| F | `9c70c63` | 60720324 | 30 min | Promise 4 broken, by TCP stalls to stock of 3.56 and 22.0 s. Eight more were laid on TCP's timeout |
| G | `c7d23d8` | 482550580 | 30 min | Promise 4 broken, by TCP stalls to stock of 3.34, 13.83 and 17.51 s. Fifteen more were laid on TCP's timeout, one of 7.91 s between Laneway hosts |

- **Order.** In B and C, 5 of 621,144 datagrams between Laneway hosts were out of order, while a path reordered and duplicated. That fits the bug that
  `ed7b950` fixed: a fragment that overtook its first was held for a marker, and completed its datagram late. The cause is inferred, but E and the next
  four runs had none in over 15 million.
- **TCP.** All 11 stalls of B to D, of up to 25.6 s, and six of E's followed a pause, kill or partition of the connection's own host, while UDP beside them
  was back in 0.5 s. The record then held neither packets nor timers. That led to the traces and the resent tails in [long timeouts](../long-timeouts.md).
- **A wrong guess, half right.** The lab's own pacing of TCP was suspected, and ten minutes of `ss` showed no socket waiting 3 s on it. A later run showed
  that it could make a gap of 1.6 s, which one loss then doubled.
- **F and G.** Three of their five misses began with a timeout of 4 to 7 s that a restart or pause had left, and then lost a retry. The other two lost three
  retries at ordinary timeouts, beside bulk transfers, so a full queue was inferred. That led to the chase of tails, and to recording overflows.
- **Narrow paths.** F and G each excused about 325 TCP stalls and 95 UDP gaps of stock pairs on a path that dropped large packets. The runs at `f3b037d` and `aa798e7` had 22 and 32, and 3 each.
- In A, no host key was in a log or a status, the control socket's mode was always 0600, and a stock peer never had a lane.

## What the checker misses

| Gap | At `f3b037d` |
|---|---|
| A stall that touches a fault outside the promise may last 60 s beyond it. A fault that starts up to 3 s into it, or ended 1 s before, excuses it too | TCP was back within 11.3 s of its host, and UDP within 4.4 s |
| While TCP waits, it cannot show how long its path stayed dead | The pair's UDP can, but between Laneway hosts it may be on another lane |
| curl, rsync and iperf3 have no gaps of their own in the record, and iperf3 is credited with its bytes if it exits cleanly | Their times were read instead |
| Order and copies at a stock receiver are not judged, nor is the order in which Laneway sent | No copies. 71 of 2,244,493 were out of order, which the record cannot lay on sender, path or receiver |
| Tables get 45 s or more to empty, and only after the last close. The drill skips five of them | "At once" and "within 12 s" are not tested |
| Only headers and the fields of message 1 are compared with stock's | Sealed bodies and message 2 are not |

| Gap | At `d15646c` |
|---|---|
| The record does trace the stalls of curl, rsync and iperf3, but no verdict reads those traces | Two lost data and took over 3 s, with no fault to excuse them |
| A host's fault also excuses a slow failover just after it | After a restart, a stock tunnel came up on a narrow path, and long datagrams were lost for 2.6 s more |
| The long timeout is the longer of the two ends', with its back-off, even at an end that has nothing to send | That exception was not used |

## What no such record can test

The chaos fleet is small, static, IPv4 and on default settings, and nobody in it is hostile. These rest on other tests, or on review:

| Source | Claims |
|---|---|
| The project's goals | 20 Gbit/s, and 2 million packets a second over lanes 40 ms apart. The drill restarts 300 of its 900 hosts at once |
| `docs/promises.md` | False sources and moved packets; that a move by choice loses nothing; seven dead paths of eight; NATs; every other way for a tunnel to end |
| `docs/migrating.md` | Swapping binaries and rolling back, lighthouses, relays, gateways, firewall rules, reloads and old configurations. Only the mixed fleet, the move off a dead path to a stock peer, and TCP's survival of a restart were exercised |
| `docs/protocol.md` | Key derivation, rekeying, limits and the bytes between Laneway hosts. Epochs, legs and markers were tested only by their effect on order |
| `SECURITY.md` | Everything that needs an attacker: forgery, floods, revocation, secrecy and the bounds. Copies made by the network were tested |
| `README.md` | Its rates, its costs in CPU and its commands |
