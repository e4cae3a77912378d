# An independent check of striping, relayed lanes and the faster data path

The tester is a model that wrote none of this code, but for the one fix below. It covers 48e3a53 to b36cb23, with the outside recorder of [the last check](windows-check.md), on three cores of a busy machine.
The recorder now reads lane frames, and the nonces inside those that cross in one piece. Seeds were fresh, but for one that was repeated to compare builds.
Its scripts need the outside rig, and are not in the repository.

| Promise | What the record must show | Result |
|---|---|---|
| 1. Nothing twice, or under the wrong keys | Each byte that leaves a TUN device matches one that entered its source's, once. No index, leg and counter has two tags | Held |
| 2. Order | What arrives is a subsequence of what was sent, TCP's segments included | Held, but for Nebula's own reordering |
| 3. Nebula's bytes | No lane type or flag goes to a Nebula. In fleets, each ends with one tunnel | Held |
| 4. Resuming in 3 s, byte-exact | No longer gap outside a host's outage, and no wrong byte | No wrong byte. **One regression, fixed in part**, and misses with Nebula |
| 5. No orphans | A fleet's last host has no lane or leg | Held |

## The checker catches a wrong repair

A scratch build of d4ea42d delivered a repair twice, or its first 50 bytes after the rest. Each was caught on a striped pair, and on a striped pair through a relay: four runs of four, each under the right promise.
The wire confirms the striping, with 19,000 to 30,000 changes of lane within streams in each run.

## The regression: a hop to da8302b stayed on a lossy path

Reports cover only lane frames, and aa1f4f9 deleted the probes that followed the others. da8302b's own probes find a dead or narrow path, but not one that is lossy toward it.
Here the path to a relay of da8302b loses 30% for 7.5 s, twice. There was one run of each.

| The pair runs | Seconds until its rate was back |
|---|---|
| da8302b | No dip, and 2 |
| 64c8f53 | Never, both times. UDP lost about 40% throughout |
| With the fix, 545a1e5 | 3 and 1 |

`lanes/frame_probe.go` restores those probes. Without them, `TestHopWithoutLaneFramesLeavesAFaultyPath` fails 19 of its 20 lossy runs. With them it passes on 30 seeds.
The second width search was not restored, so such a hop is not probed at the length of a frame above its own MTU. That was not tested.

**A gap remains.** It was found with seed 137889: nine hosts, paths of 3 Mbit/s, and a relay that is handed over to da8302b while UDP alone nearly fills its hop.
Relayed TCP stalled for up to 28 s before the fix, and 9 s after. With da8302b everywhere the longest was 3.3 s. One run of each is little, and the cause is not established.
One suspect: behind a relay of da8302b, the pair cuts its longest packets in two, which doubles their exposure to a full queue. da8302b sent them whole.
That cutting was real, and is fixed. Only lane frames made a hop look for a wider path, and the pair left room for 40 bytes where Nebula's form adds 32 (`TestPairBehindAnOlderRelaySendsWholeWhatItsHopCarries`).

Whether it caused the stall is unproved, as a smaller scene did not repeat that. Three hosts had paths of 3 Mbit/s, a relay of da8302b, four CUBIC transfers, and UDP at 93% of a path. There was no handover.
In three runs of 30 s each, the longest stalls were 0.5, 0.5 and 0.8 s before the fix, 0.4, 0.5 and 1.4 s after it, and 0.5, 0.8 and 1.1 s with da8302b at the ends.

## The runs

Runs of three or four hosts have TCP and numbered UDP both ways, 0.5% loss, and a fault every 5 s: dead, one-way, narrow, swapping and doubling paths; kills, pauses, renewals and lost closes;
and upgrades from and to da8302b, of the ends and of the relay. Each run had some of these.

| Commit | Run | Seeds | Found |
|---|---|---|---|
| d4ea42d | Striped, direct and relayed | 333721868, 2073085691 | Nothing |
| d4ea42d | Nine Laneways, striped, three NATs | 137889 | The regression |
| 64c8f53 | Nine hosts, a Nebula relay, a da8302b lighthouse | 373186 | Nebula's misses |
| 545a1e5 | Race detector, and a rekey every 1,500 datagrams. Striped: direct, and over IPv6 through two relays that die in turn | 1022783065, 350882253 | No race. TCP waited up to 5.2 s across the two deaths |
| 545a1e5 | Whole GSO batches, dropped and doubled, at up to 600 Mbit/s: windows off, on, and relayed | 1649489680, 502307556, 332265834 | Nothing |
| d39754f | Nine hosts, striped, our relay, Nebulas as lighthouse and behind a NAT | 919120 | Nebula's misses |
| b36cb23 | Striped, direct and relayed; GSO batches; a da8302b relay | 810130469, 781423931, 1486617431, 446046245 | Nothing |

The recorder's network splits GSO batches, so the runs with whole ones bypass it, and their nonces are not recorded.
Coverage counters show that those at 545a1e5 sealed 12,000 merges and opened 69,000 series, with the release's cipher library.

### Nebula's misses

- It reorders its handshake queue, and one pair of Nebulas reordered as it left our relay for a direct path.
- A Nebula behind a NAT kept to a dead path toward our relay for all 18 s, which is a stated limit.
- TCP from a Nebula stalled for 20 s while half the paths were narrow. It resembles [a known bug](../bugs/shorter-packets-hide-nebulas-narrow-path.md).
- On paths of 4 Mbit/s that a Nebula overloads, TCP stalled for up to 63 s with this build and 20 s with da8302b, in two runs each. With seven paths dead, all traffic stopped for the whole 7.5 s in one run of each.
- The nonce check flagged 293 datagrams from a Nebula 1.9.5. It had answered one handshake twice, so one index had two keys.

## By reading

Merges and their counts of datagrams, series, the short replay window, lazy keys, sending by length, lane frames and subflows showed no way to deliver twice, out of order, damaged or under another peer, or to repeat a nonce.

Not tried: forged or moved datagrams, several links, runs of minutes, gigabit rates, and crowds large enough for back-pressure. NAT rendezvous ran only as part of the fleets.
