# Closing check: the promises, from a record

Runs of `lanelab chaos --path-mbit 50 --real-clients`, judged by a model that wrote none of the code or the checker. Each had three Laneway
hosts and three Nebulas on 8 paths, with numbered UDP, checked TCP, curl, rsync and iperf3. A second script, which shares nothing with the
checker, read each record.

**The latest run failed, as did all before it.** Four promises held. Promise 4 held for UDP, but TCP to a stock peer stalled for over 3 s
three times with no excuse. Fifteen more stalls were excused as TCP waiting out a long timeout, one of them 7.91 s between Laneway hosts. The run was not repeated.

## The latest run

30 minutes at commit `c7d23d8`, seed 482550580, with Nebula 1.6.1, 1.9.5 and 1.10.3. It had 400 path faults and 137 host faults, and ran on 8 of 32
vCPUs of a busy machine, at a median load average of 32 over its last 18 minutes. The second script agreed with the checker, and found the same number of stalls to explain, 18.

| Promise | Verdict | Figures |
|---|---|---|
| 1. Once, from the right peer | Held | None doubled, corrupt or from another sender, of 5,472,411 datagrams at Laneway hosts |
| 2. In order | Held | Between Laneway hosts, 0 of 3,196,786 were out of order. From stock senders 99 of 2,275,625 were, at times all within 0.06 s of a handshake |
| 3. One tunnel, stock's bytes | Held | 15,161,878 datagrams to stock hosts: none foreign, no spraying, and two tunnels in use for 0.05 s at most |
| 4. UDP resumes in 3 s | Held | Outside excused faults, the worst gap was 0.66 s between Laneway hosts, and 0.90 s with a stock peer |
| 4. TCP resumes in 3 s, between Laneway hosts | Held only by the excuse | Outside host faults, the worst stall was 7.91 s, and the next 2.04 s |
| 4. TCP resumes in 3 s, with a stock peer | **Broken** | Stalls of 17.51, 13.83 and 3.34 s |
| 4. TCP is byte-exact | Held | No wrong byte in 24.7 GB compared. Of 25,314 transfers, 187 failed with nothing received, all at a kill of one of their hosts |
| 5. No orphans | Held | 24 tables on each of 3 hosts were empty, and every pair could talk before the close |

All three misses were from one Laneway host to Nebula 1.6.1, a pair that also carried curl, rsync and iperf3. Each began with a loss while the pair's
paths had no fault, so a full queue is inferred. The pair's UDP stalled only for the pause below.

| Stall | At | Its trace |
|---|---|---|
| 17.51 s | 725.39 s | The sender's restart had left a timeout of 5.54 s. Two segments were lost, the retry fell in a pause of the receiver, and the next came 11.3 s later |
| 13.83 s | 1690.09 s | The sender's pause had left a timeout of 4.43 s. One segment was lost, and so was its retry, still with no fault on the pair's paths. The next came 9.0 s later |
| 3.34 s | 1173.74 s | The timeout was ordinary. Three segments were lost, and the retries at 0.23, 0.67 and 1.57 s, beside four bulk transfers of the same pair. The pair changed path only after 3.0 s |

Stalls of over 3 s that were excused:

| The stall | TCP, Laneway pair | TCP, with stock | Worst TCP | UDP |
|---|---|---|---|---|
| Met a fault of one of its hosts | 232 | 1,111 | 25.0 s and 29.6 s | 806 |
| Was a stock pair's, on a path that dropped large packets | | 324 | 28.3 s | 98, up to 9.4 s |
| Was a stock pair's, on a path that lost 30% or flapped | | 87 | 17.7 s | 0 |
| Was laid on [TCP's long timeout](long-timeouts.md) | 1 | 14 | 7.91 s and 13.9 s | |

In the 7.91 s stall, a partition had left a timeout of 7.73 s. One segment was then lost, 0.7 s after a path was blackholed, and no copy arrived before TCP's retry.
The record does not give its lane, so it cannot tell a full queue from a failover that did not resend it.

## The run before

30 minutes at commit `9c70c63`, seed 60720324, with Nebula 1.6.1, 1.9.5 and 1.10.3. It had 399 path faults and 136 host faults, and ran on 8 of 32
vCPUs beside the test suite, at a median load average of 32 and a peak of 243. It came before `7f8012f`'s change to closing a spare tunnel.

| Promise | Verdict | Figures |
|---|---|---|
| 1. Once, from the right peer | Held | None doubled, corrupt or from another sender, of 5,777,447 datagrams at Laneway hosts |
| 2. In order | Held | Between Laneway hosts, 0 of 3,347,028 were out of order. From stock senders 55 of 2,430,419 were, at times all within 0.09 s of a handshake, as documented |
| 3. One tunnel, stock's bytes | Held | 13,324,082 datagrams to stock hosts: none foreign, no spraying, and two tunnels in use for 0.04 s at most |
| 4. UDP resumes in 3 s | Held | Outside host faults, the worst gap was 0.57 s between Laneway hosts, and 1.03 s with a stock peer on a dead path |
| 4. TCP resumes in 3 s, between Laneway hosts | Held | Outside host faults, the worst stall was 2.87 s, and the next 1.46 s |
| 4. TCP resumes in 3 s, with a stock peer | **Broken** | Stalls of 3.56 s and 22.0 s |
| 4. TCP is byte-exact | Held | No wrong byte in 26.1 GB compared. Of 25,836 transfers, 274 failed with nothing received, all at a kill of one of their hosts |
| 5. No orphans | Held | 24 tables on each of 3 hosts were empty, and every pair could talk before the close |

### The two misses

- **3.56 s, to Nebula 1.10.3, with no earlier outage.** Its path died at 721.68 s. The tunnel moved in 0.42 s, and UDP resumed. But TCP's retries at
  0.80 and 1.73 s were lost too, on a path with no fault. Another pair was using that path during three 4 MiB downloads, so a full queue is inferred.
  A stock pair has one path, and does not leave it for being crowded.
- **22.0 s, to Nebula 1.6.1.** The sender's restart had left TCP with a timeout of 7.17 s. The retry arrived, and stock's ACK fell into a blackhole that
  the tunnel left in 0.31 s. The next retry was sent while the sender's daemon was paused, and never arrived, so TCP waited 14.6 s more.

### What was excused

TCP stalled for over 3 s 1,915 times in pairs with a Laneway host, and UDP 1,184 times.

| The stall | TCP, Laneway pair | TCP, with stock | Worst TCP | UDP |
|---|---|---|---|---|
| Met a fault of one of its hosts | 293 | 1,183 | 14.7 s and 28.5 s | 1,091 |
| Was a stock pair's, on a path that dropped large packets | | 325 | 27.3 s | 93, up to 9.1 s |
| Was a stock pair's, on a path that lost 30% or flapped | | 104 | 26.6 s | 0 |
| Was laid on [TCP's long timeout](long-timeouts.md) | 0 | 8 | 13.8 s | |
| Had no excuse | 0 | 2 | 22.0 s | 0 |

Each of the eight ended within 0.41 s of one timeout's length, as `TCP_INFO` gave it. Five timeouts had been raised by a host fault, two by a bad path,
and one by a lost SYN-ACK. That SYN-ACK was stock's, and was lost just after a path died, so on a plain reading of "flows resume within 3 s" its
3.51 s is a third miss.

- With no host fault, a 4 MiB download took up to 4.9 s between Laneway hosts, and 15.6 s with a stock end.
- Resident memory, read every 30 s, peaked at 63 MiB, and descriptors stayed at 195. The oldest process went from 37 MiB at 50 s to 48 MiB
  at 595 s. It was still rising, as in earlier runs, and kills keep processes too young to show whether that levels off.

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
| E | `85985d4` | 121697949 | 30 min | Promise 4 broken for TCP, by 8 stalls of 3.50 to 4.55 s, one between Laneway hosts |

- **Order.** In B and C, 5 of 621,144 datagrams between Laneway hosts were out of order, while a path reordered and duplicated. That fits the bug that
  `ed7b950` fixed: a fragment that overtook its first was held for a marker, and completed its datagram late. The cause is inferred, but E and the two
  runs since had none in over 9 million.
- **TCP.** All 11 stalls of B to D, of up to 25.6 s, and six of E's followed a pause, kill or partition of the connection's own host, while UDP beside them
  was back in 0.5 s. The record then held neither packets nor timers. That led to the traces and the resent tails in [long timeouts](long-timeouts.md).
- **A wrong guess, half right.** The lab's own pacing of TCP was suspected, and ten minutes of `ss` showed no socket waiting 3 s on it. A later run showed
  that it could make a gap of 1.6 s, which one loss then doubled.
- In A, no host key was in a log or a status, the control socket's mode was always 0600, and a stock peer never had a lane.

## What the checker misses

| Gap | In the run at `9c70c63` |
|---|---|
| A stall that touches a fault outside the promise may last 60 s beyond it | TCP was back within 13.2 s of its host. A fault that starts up to 3 s into a stall excuses it too |
| While TCP waits, it cannot show how long its path stayed dead | The pair's UDP can, but between Laneway hosts it may be on another lane |
| curl, rsync and iperf3 have no record of gaps, and iperf3 is credited with its bytes if it exits cleanly | Their times were read instead. The longest took 67 s |
| Order and copies at a stock receiver are not judged, nor is the order in which Laneway sent | No copies. 137 of 2,699,269 were out of order, which the record cannot lay on sender, path or receiver |
| Queues are not recorded | Every loss on a path with no fault is put down to a full queue by inference |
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
