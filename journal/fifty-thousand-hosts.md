# 50,000 hosts at a lighthouse

**Problem.** They took 40 to 46 s to arrive at a lighthouse with 8 cores, and as long to return after a crash. The targets are 15 and 20 s, in 1.5 GB. 10,000 took over 3 s to return to a hub. The control goroutine was taken to be the limit.

**Method.** `lanelab crowd --hub-cores 8` on a VM of 32 vCPUs (AMD EPYC) that ran nothing else, with the peers on the other 24. `experiments/shards/trace-crowd.patch` counts what they send and hear, by kind, and found most of the causes below.
Trials marked *small* had a hub on one core and the peers on three, of a VM with a load of 60 to 130.

## Where the time went

At 0cae06f4, in the first 15 s, about 24,000 arrived. The hub used 78 CPU-seconds of 120.

| Part | s | Now, in the first 12 s |
|---|---|---|
| The data path: pings, and reading all else | 26.3 | 22.7 |
| Key exchanges and signatures | 12.4 | 12.0 |
| The control goroutine | 12.2 | 7.9, and 3.1 on [its shards' helpers](control-shards.md#shards-that-run-while-the-mesh-waits) |
| Its sends | 8.5 | 7.4 |
| Routes to callers | 8.4 | Under 2.3 |
| The collector | 7.6 | 7.5 |

The last column is from a build halfway, marked † below. It had the shards, the changes to routes, DNS, repeats and trims, and [a patch that lost](#what-failed). Control was a sixth of the work, so to spread it could not halve the time.

## The changes

| Cause | Change | Alone |
|---|---|---|
| Each host shows its lighthouse three spare ports, and each port took two look-ups. 400,000 overflowed a table of 262,144, which was emptied again and again | One look-up for an address, unless a rule names a port or a source | The row above, and 137 MB of tables fell to under 30 |
| The DNS record's certificate was encoded on the control goroutine | In the handshake's job | 0.74 s became 0.19† |
| Hosts that start together update together, every 10 s. Each burst of 50,000 was followed by 40,000 to 90,000 urgent probes | One that was kept waiting takes a random moment of the interval. An unchanged update is answered on the data path | In an arrival, urgent probes fell from about 370,000† to 26,000 |
| Every query that had waited for the tunnel left with it | Once each | 4.3 lighthouse messages from each host in a small trial. In simulation, 9 became 3 |
| After a crash, probes for lost tunnels filled the queue of unknown indexes, so most peers were not told, and went on probing | Each index is queued once a second, and a recv_error by any path pauses the search | Urgent probes peaked at 200,000† a second, and now at 46,000 |
| A caller that had been told "later" went on testing its old tunnel, and each recv_error drew a copy of message 1 | It sends neither | Small: tests fell from about 4,000 a second to 1,000, and copies from 4,300 to 2,500. No gain in time |
| It also went on sending data there, and so resumed only with its next ping after the handshake | Its data waits at the gate | Small, 2,500 peers: back in 2.2, 2.6 and 3.0 s, against 3.3, 3.9 and 3.9. With 10,000 on 8 cores, 2.85 against 3.3 and 3.5† |
| A trim released every key. Expanding them again made enough garbage for the next trim, for ever | Keys are released only after a burst | Small, 5,000 peers pinging: keys and the collector were 17% of the profile, and are 5%. The total did not fall in that noisy pair |
| `status PEER` described every peer | From 1,024 peers it reads that one | At 50,000, 0.9 s† with its half-second sample, where a whole status took 10 |

## Figures

Each crash follows the arrival at once, and so does the dead path. The builds did not take turns in one sitting, but for the first two columns at 10,000.

| | Target | 0cae06f4 | Halfway† | ff0eeac8's changes |
|---|---|---|---|---|
| 10,000 arrive, s | 3 | 2.82, 2.10 | 2.00, 2.23 | **2.12, 2.21, 2.19** |
| Are back after a crash, s | 3 | 4.13, 3.49 | 3.34, 3.50 | **2.85, 2.86, 2.84** |
| A path dies: the longest silence, s | 1.5 | 2.01, 2.02 | 1.80, 1.55 | 1.99, 1.96, 1.96 |
| 50,000 arrive: half, and all, s | 15 | 15.8, 40.0 | 14.9, 44.7 | 12.9, 32.0 |
| Are back after a crash: half, and all, s | 20 | | 7.8, 32.3 | 7.9, 37.3 |
| MB after each | 1,500 | 1,594 | 1,580; 1,475 | 1,470; 1,544 |

With 10,000 the generator was at most 46% busy and 0.1 s late, and so no limit. With no shards, the halfway build took 2.14 and 3.73 s there, and 43 s for 50,000. **So shards alone gained nothing that these runs can show.**

These took turns afterwards, with 10,000 peers. The VM lost time to its neighbours in the runs marked ‡, and in 0cae06f4's arrival the generator was 4 s late.

| | Target | 0cae06f4 | 9b4f9be6 |
|---|---|---|---|
| All arrive, s | 3 | 2.26, 8.47‡, 2.10 | 1.97, 2.11, 1.90 |
| Are back after a crash, s | 3 | 3.87, 4.08‡, 3.40 | 2.84, **3.19**, 2.88 |
| A path dies: the longest silence, s | 1.5 | 1.86, 2.32‡, 2.01 | 1.96, 2.00, 1.85 |
| On two cores: all arrive, s | | 6.5, 7.4, 6.6 | 7.0‡, 6.5, 6.6 |
| Then pinged, from 11 to 22 s later, % of a core | 40 | 73, 81, 75 | 105‡, 69, 69 |
| MB then | | 309, 314, 310 | 308‡, 291, 289 |

**Commands** were timed only on the halfway build, once each. At 50,000 the hub had no shards and its crowd was searching, so these are bounds and no figures for a calm hub.

| s | `status` | `status PEER` | `top -c 3` | A scrape | A reload | An upgrade |
|---|---|---|---|---|---|---|
| 7,000 on two busy cores | 0.6 | 0.68, before its change | 4.6 | 0.18 | 0.02 | 1.8, with a pause of 0.28 |
| 50,000 | 10.0 | 0.9 | | 8.2 | 0.16, and control waited for up to 2.2 | The run's time ended first |

The trial with 7,000 ended with a dead path, and two flows were silent for up to 3.5 s (seed 135373199). Its generator had two cores, and had been up to 5.6 s late. They were not traced.

## What stands in the way

- **The pings.** One costs the hub 65 to 90 µs, over half of it in system calls, so 50,000 a second take 3.3 to 4.7 of the 8 cores. 1,600 to 2,500 hosts a second come in at first, and 1,100 once two thirds are pinging.
- **40% of a core for 10,000** leaves 12 µs a ping beside [the kernel's 28](hub-targets.md#pinged). Control is an eighth of a ping. The rest of the profile is flat, and led by look-ups that probably miss the cache.
- **An arrival costs about 2 ms,** of which public-key work is 0.5. The hub sends each host about ten datagrams, at 20 µs each, and reads a dozen. With the pings that makes 135 CPU-seconds, and the hub never got more than 6.2 of its cores in an arrival. So 22 s is the least for this work.
  The next step would be a shorter greeting: the test, the first probe and two Hellos in one datagram each way. That changes the protocol, and was not built.
- **The generator is a limit too.** Its busiest thread is 79 to 87% busy, and 0.6 to 3 s late. Its peers' searches are partly its own lateness, and no run shows what the hub would do with a prompt crowd.
- **A dead path** is left within about 70 ms by a calm pair. But just after an arrival, peers allow 180 to 300 ms for the hub's reports, and 350 between a search's first rounds (`Manager.Waited`).
  The worst are those whose paths are dead both ways, as the two ends search one after the other. Traced at 3,500 peers, half took 0.46 s, and the slowest 0.72.

## What failed

| Attempt | Guess | Result |
|---|---|---|
| `experiments/shards/prompt-failovers.patch`: a new or moving tunnel does not count as load, and a hub tells its peers when it needs no more delay | Those allowances are the whole miss of 1.5 s | Small: 1.48 s against 1.68. With 10,000, 1.55 to 1.87 s in three runs, and 1.92 to 2.00 in three later ones, against 1.96 to 2.02. At 50,000, before updates were spread, the crowd never stopped searching: the delay is also what keeps a hiccup from drawing 50,000 searches |
| Drop repeated queries for any lighthouse | They are never of use | `TestPairAllowsForItsLateRelay` failed. The copies happened to delay a relayed tunnel's first search until its hop knew of the relay's lateness. So that allowance depends on a race, which is still there |
| The failover waits for round trips that were measured in the arrival | | Timeouts were 31 ms in the trace |

## One core

A hub on one core was [suspected](hub-turns.md#figures) of returning more slowly than at 534d8a29. It does not. These are small trials of 6,000 peers, in turn.

| s | 534d8a29 | 0cae06f4 | Before data waited at the gate |
|---|---|---|---|
| All arrive | 7.6, 7.2, 7.8 | 8.2, 7.8, 7.2 | 7.3, 7.5, 7.5 |
| All are back | 8.8, 7.8, 6.9 | 8.2, 6.2, 6.9 | 8.7, 8.4, 6.9 |
