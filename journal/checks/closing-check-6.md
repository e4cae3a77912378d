# The sixth closing check

A model that wrote none of the daemon ran these on a shared machine, at `135181fc` and then at `7586610e`, the last change to the daemon.
It succeeds [the fifth](closing-check-5.md), which lists the promises and the checkers. Every run is listed.

**Nothing came twice, damaged or from the wrong peer, nothing was out of order between Laneway hosts, and no table was left over.
Promise 4 did not hold as the project's goal words it.** Flows stalled for over 3 s with Nebula, through a Nebula relay, and with seven paths dead. Between Laneways, slow UDP still lost packets after 3 s in all three loaded runs at the last commit, which may be a regression.

## The review

The daemon's changes from `74acca17` were read for order, replay, bounds and compatibility. The scheduler's and the placer's were only skimmed. No defect was found in what was merged, and no test was made weaker.

- Older builds ignore the two new bits of a chunk, and read a Hello with 40 search ports. Tagged peers go only to a successor that asks for them.
- `7586610e` is as strict as the test that it changes. The case that must pass keeps its outage of 7 s. The longer outage can now only be lengthened, and its expected failure is again required of both kinds of peer.
- The idle tunnel's test now wants half as many punches on a spare path, as the design does, within the same tenth.
- A draft of the firewall's hash put flows that differ only in their gateway into eight buckets, so a 65th would have evicted one. It was not merged.

At `135181fc`, `TestPromisesHoldUnderRandomFaults` and `TestShelteredPairsOutliveRandomWaves` passed seeds 1 to 200.

## `lanelab chaos`

All but the light run had `--real-clients`. "No outages" is `--faults paths,links,upgrades`. "Late" is the share of packets that the lab's own network delivered late. The first shared its ten cores, and the rest had twelve.

| Commit | Seed | Faults; Mbit/s, round trip, length | Late | Longest wait of UDP and TCP between Laneways, s | With Nebula | Misses of promise 4 |
|---|---|---|---|---|---|---|
| `135181fc` | 48633733 | No outages, striped; 15, 20 ms, 100 s | 49% | 1.6, 1.2 | 1.5, **7.5** | 17 |
| `7586610e` | 24152470 | No outages; 20, 20 ms, 120 s | 2% | 0.6, 1.2 | 1.6, 2.3 | 7, **one between Laneways** |
| `7586610e` | 998031337 | No outages, striped; 25, 2 ms, 120 s | 6% | 0.5, 0.9 | 2.4, **7.0** | 8, **one between Laneways** |
| `7586610e` | 990498171 | All, beside a control; 10, 8 ms, 100 s | 3% | 0.3, 1.9 | 1.1, **6.7** | 19, **five between Laneways** |
| `7586610e` | 465886332 | `--light --faults waves`, 60 s | | 0.9 | 2.0 | None |

The waits leave out those after an outage, which reached 9.3 s for TCP between Laneways, 11 s with Nebula and 103 s in the control.

In each miss between Laneways, a flow of 50 datagrams a second still lost 15 to 22% after a fault's first 3 s, and once 42%.
One from each run was read in the record. Paths that the pair used were overflowing then, as in [an open bug](../bugs/lasting-loss-beside-full-queues.md), and one of `laneway0`'s two links was down. That host was an end or the relay.
The fifth check had no such miss when it had enough cores.

**This may be a regression.** To trace it, two of the seeds ran once at `74acca17`. A seed does not repeat the timing, so that proves little, and there was no time to bisect.

| Seed | Misses at `74acca17`; between Laneways | At `7586610e` | Longest wait of TCP with Nebula, s |
|---|---|---|---|
| 24152470 | 4; 0 | 7; 1 | 3.7 before, and 2.3 after |
| 998031337 | **None** | 8; 1 | 2.2 before, and 7.0 after |

Another model then ran two seeds twice with each build, side by side on eight cores each. Every run missed promise 4.

| Seed | Misses at `74acca17` | At `7586610e` | Between Laneways |
|---|---|---|---|
| 998031337 | 5, 5 | 2, 2 | None |
| 990498171 | 18, 25 | 18, 25 | Only eight of each run's were kept. Of those, one at `7586610e` |

So the totals show no regression. But every miss seen between Laneways is still of the later build, and that question is open.

## The outside recorder

Each run had nine hosts for 90 s, on ten cores that it shared with the scripts below. "Full" paths have 20 Mbit/s and unpaced transfers. The table leaves out TCP's own waits after an outage, and Nebula's backlog coming out of order at a handshake.

| Commit | Seed | Fleet | Found |
|---|---|---|---|
| `135181fc` | 305176 | Upgrades from da8302b; striped, full | Nothing |
| | 22353 | Upgrades from `74acca17` | Three TCP segments were lost as a path became 100 ms longer, from senders of both builds |
| | 471839 | This build; full | TCP between NATs stalled for **3.1 s** with seven paths dead. **Two transfers never ended** after a pause of 18 s, which had [left them timeouts](../bugs/slow-after-an-outage.md#a-pause-becomes-a-round-trip) of 34 and 36 s |
| | 65065 | With Nebulas and da8302b | **Stalls of up to 6.0 s, and two tunnels to a Nebula**, as below |
| `7586610e` | 1014961 | Upgrades from da8302b | Nothing |
| | 641062 | The same; full | Four TCP segments lost with no drop on the wire. No count of `window_queue` was left to explain them |
| | 891289 | This build; striped, full | 283 UDP packets "lost with no drop". Their senders were paused, and the wire's queues dropped more than that as they woke, later than the recorder looks |
| | 238706 | With Nebulas and da8302b | UDP to [a 1.6.1 in a NAT](../bugs/nebula-in-a-nat-has-one-path.md) waited for **4.8 and 3.5 s**, beside dead paths and after the NAT had lost its sessions |
| | 697631 | The same, over IPv6; striped | Nothing |
| | 115148 | Upgrades from `74acca17`; striped, full | Only losses at the sender |

Seeds 471839, 891289 and 115148 lost 25, 118 and 16 TCP segments with no drop on the wire. Their senders' `window_queue` counts cover all but six, which are not traced. In seed 65065:

- With seven paths dead, a pair with a da8302b stalled for 4.1 s. Relayed TCP between two NATs stalled for 5.9 s beside three flapping paths. The relay was a Nebula. Neither is traced.
- A host that restarted during that flapping had no relayed traffic for 6.0 s. It lacked its relay's address for 5.5 s, while the wire dropped 19 datagrams from its lighthouse, a da8302b.
- **A host kept two tunnels to that relay for the last 42 s.** The Nebula called 0.1 s after it had answered, and went on using both. A replaced tunnel stays while it relays, by design. Promise 3 left that out, and now says it.

## The outside scripts

The rig has 119 besides the recorder. Fifteen run the shell scripts that the fleet's commands replaced. One of those was run by mistake, and failed at its start.
The other 104 ran at both commits, on the recorder's cores: three at a time and then six. **100 passed, and then 99.**

| Script | `135181fc` | `7586610e` | Kind, and runs made to trace it |
|---|---|---|---|
| `check-dead-paths-from-nebula` | **TCP stalled for 3.8 s** | 2.0 s | [Known](../bugs/tcp-stalls-with-nebula.md) |
| `user-hard-nats-get-no-lanes`, which needs 75% | **46%** | **27%** | [Probably short of CPU](../relay-capacity.md#the-outside-scripts-77). In turn on busy cores, `74acca17` gave 44, 37 and 42, and `135181fc` 42, 42 and 47. Alone on ten cores, `7586610e` **still failed, with 66**. The fifth check had 77 on an idle machine |
| `user-downloads-into-a-nat`, which needs 70% | 70% | **56%** | Short of CPU. Alone on ten cores it gave 89 |
| `check-verdict-loss` | **Says `paths_full`** | **Says `cpu`** | Outdated by repair. It expects 0.3% loss to hold CUBIC to a twentieth of the paths. Alone, they carried 728 Mbit/s of 800, so `paths_full` is right. `74acca17` says the same |
| `field-pace-holds-fast-nebula-back` | **647 Mbit/s, and Nebula 1,848** | Passed | **New.** That is [the pace's floor](../nebula-pace-under-loss.md). One more run each gave 648 for da8302b, 5,423 for `74acca17` and 4,942 for `135181fc`. Why it stayed there once is not traced |
| `operator-loss-alert-never-fires` | Passed | **`lane_loss` in 129 readings of 130** | **New**, or left over from [its bug](../bugs/loss-alert-never-fires.md). The one busy lane showed no loss then, and the tunnel 15%. Not traced |
| `packets-paused-receiver-of-nebula-too-old` | Passed | **1 of 319,654 lost** | **New.** It was dropped as `late`, not as a replay. Not traced |

## The fleet and the package

The runs are as in the fifth check.

| Seed | Database | Faults | Joins, revocations | Result |
|---|---|---|---|---|
| 3214219216 | SQLite | 48 | 327, 164 | Every promise held, and no datagram was lost |
| 321658734 | PostgreSQL | 63 | 343, 173 | The same |

The `.deb` replaced da8302b's on two containers under 80 Mbit/s of TCP (seed 782392111). None of 24,046 datagrams was lost, and the longest stall was 38 ms.

## Excuses

**None could be deleted.** The four bugs behind CI's expected failures in chaos are still open, and so is the loss beside a full queue.

## Not checked

Speed, crowds and the changes for swamped hubs, a relay at gigabits, several authorities at once, and runs of over 120 s. No fault was planted again to test the checkers.
