# The fourth closing check

A model that wrote none of the product or of the lab listed the promises, ran the fleets at `fb72036`, and judged the records by the lab's checker and by a script of its own.
It succeeds [the third](closing-check-3.md). No run was repeated or left out.

**Promises 1, 2, 3 and 5 held as the manual scopes them. Promise 4 held between Laneway hosts, and for UDP with Nebula. TCP with Nebula stalled for over 3 s 15 times, for up to 11.9 s.**
In none of those did the pair's UDP stop for 2 s, so they fall under the manual's limits for TCP's timers. They still miss the project's goal as it is worded.

## What is promised

| Promise | Source | Checked here by |
|---|---|---|
| No packet twice, and none under the wrong keys | The project's goals; `docs/promises.md` | Numbered UDP, and the ledger. False sources rest on `e2e` |
| A flow arrives in order, at Nebula too | The same | Numbered UDP |
| An older peer gets one tunnel and Nebula's bytes | The same | A capture at each Nebula. Sealed bodies are not read |
| Flows resume within 3 s, and TCP is byte-exact | The same | Gaps and contents of UDP, TCP, curl, rsync and iperf3 |
| No orphans | The same | Every table, after the last close. The times are not checked |
| No packet is made up; a degraded path is usually left in 3 s; traffic resumes after an outage | `docs/promises.md` | The ledger; UDP's loss; waits beside a fleet of Nebulas |
| A link may come and go, and a daemon may upgrade | The same | The same checks, during those faults |
| No false replay drops at 2 million packets a second, 20 Gbit/s, and a site's restart | The project's goals | Not checked |

## Method

Ten VMs of 8 AMD EPYC cores each ran one fleet at a time, and its control if it had one: four Laneway hosts, three Nebulas, and the real clients. The VMs were 8 to 33% idle at the median.
The source was changed only to keep CI's record and to lift the log's rate limit.

| Set | Runs | Seeds |
|---|---|---|
| CI | `TestPromisesHoldInChaos`, 24 times 90 s | 557234240, 558767618, 726544881, 319522734, 614565959, 285746965, 203377640, 497103065, 672296041, 771100840, 756201525, 482384409, 614435743, 585346672, 829477211, 102858409, 303190179, 500690005, 251841747, 269888812, 99700439, 192783657, 955252852, 306136081 |
| Old seeds | The same, with the two that the third check left open | 805727216 four times, 701949344 twice |
| Paths | `lanelab chaos --real-clients --faults paths --round-trip 0`, twice 7 minutes | 607804342, 664251659 |
| Hosts | `--real-clients --faults hosts,links,upgrades --path-mbit 20` with its control, twice 7 minutes | 401277777 on plain links, 138367996 on clean paths |

The script recounts each record, and works out the waits and the excuses for reordering again. Its longest waits agree with the checker's in the first and third sets.
It counts a wait from the end of an outage only if it begins within 1 s of that. With a control the checker allows 10 s, so in the last set the script is the stricter.

## Figures

| | CI | Old seeds | Paths | Hosts |
|---|---|---|---|---|
| Runs that passed | 24 of 24 | 6 of 6 | 2 of 2 | **1 of 2** |
| The same without `allowKnownMisses` | 15 | 5 | | |
| Faults | 693 | 174 | 186 | 90 |
| Datagrams received, in millions | 14.9 | 3.3 | 5.2 | 4.6 |
| Doubled, damaged or from another sender | 0 | 0 | 0 | 0 |
| Out of order, where that is promised | 0 | 0 | 0 | 0 |
| Out of order from Nebula, within 1 s of a handshake | 35 | 2 | 0 | 60 |
| Transfers, of which none was wrong or short | 44,375 | 11,516 | 17,179 | 12,870 |
| Others, refused while a daemon was down | 180 | 45 | 0 | 22 |
| Foreign datagrams to Nebula, of 35.8 million | 0 | 0 | 0 | 0 |
| Longest overlap of two tunnels to one Nebula, in ms | 4 | 14 | 0 | 13 |
| Packets made up, of 108 million; tables not empty, of 3,264 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

| Longest wait in seconds: between Laneway hosts, with Nebula | CI | Old seeds | Paths | Hosts |
|---|---|---|---|---|
| UDP | 1.4, 1.4 | 1.0, 1.9 | 0.9, 1.3 | 0.6, 0.7 |
| TCP | 2.3, **5.1** | 1.3, **3.5** | 1.6, 2.1 | 1.4, **11.9** |
| UDP, from the end of an outage | 0.6, 1.3 | 0.6, 1.2 | | 0.3, 0.2 |
| TCP, from the end of an outage | 4.5, 9.4 | 4.2, 4.6 | | 3.5, 5.1 |

By the same count, the controls' TCP waited up to 8.1 s, or 12.5 s from the end of an outage, and their UDP up to 4.5 s.

At `a89da98`, CI's run had passed 44 times of 48 on such VMs, and two of the four failures have been mended since. These 24 passes do not show that the other two are gone: a run that fails one time in 24 passes 24 in a row about one time in three.
`TestVerdictNamesEachPlantedCauseAtBothEnds/shared_link` also ran, and passed 6 times of 6.

## Every violation

All are of promise 4, in pairs with Nebula. CI excuses those in its own runs. The causes are read from the records, and not from the daemons' logs.

| Seed | Finding | What the record shows |
|---|---|---|
| 401277777 | curl, 11.9 s | It lost a segment as its path's queue overflowed, and its retry 4 s later. A link went silent between the two, and the pair's UDP was back in 0.5 s. The long timeout is probably left from a partition that had ended 15 s before |
| 401277777 | TCP, 7.9 s | One lost segment, as its queue overflowed, 12 s after a partition. No fault touched the pair |
| 401277777 | TCP, 3.7 s | It lost every retry to 1.7 s in a full queue, with no fault at all |
| 401277777 | curl, 9.4 s; TCP, 8.2 and 3.6 s | Each began 2 to 5 s after a partition. Only the script reports them, as the control excuses them |
| 756201525, 482384409, 102858409 | curl, rsync, and TCP twice, 3.3 to 3.5 s | Each began with a fault of quick flapping or 30% loss, and lost every retry to 1.5 or 1.7 s |
| 805727216, in one run of four | TCP twice, 3.5 s | They lost every retry to 1.8 s, as the routes changed while a path dropped large packets |
| 269888812, 614565959 | rsync, 5.1 s; curl, 3.9 s | Each lost segments for under 0.2 s, about 1 s after an outage, and then waited |
| 203377640 | TCP, 3.5 s | 3.7 s after a pause. The tunnel lost none of its segments meanwhile. Not traced |
| 497103065 | UDP still lost 15 of 95 after 3 s | The way back had left a narrow path in 0.2 s. A later move put it there again for 0.3 s |
| 251841747, 99700439 | UDP still lost 33 of 192, and 53 of 232 | The pair was not on the faulty path, and its own had been overflowing. The checker does not clear a pair while one of its links is down |

## The last three fixes, by reading

| Commit | Finding |
|---|---|
| `f75c47a`, flows leave a lane that has no path | None |
| `133ba0f`, a relay is left only for a path that works both ways | A build of `805f6e7` still follows a test request, so the loss remains if the direction from such a peer is the dead one. If both directions work, the pair goes direct whichever asks |
| `fb72036`, ECN stays off across moves | A fault that was one path's now follows the lane to a good path, and stays until a move over a minute later. A path that drops large packets and answers probes can also read as `unconfirmed`. That costs the lane its ECN, and no packets |

## Not checked

- There was no second recorder, so a mistake in the lab's would deceive the script too. Made-up packets and foreign bytes are the lab's verdicts alone.
- The drill, the storm, and release 0.1.0 were not run. The 0.1.0 finding above is from its source.
- Nothing here covers speed, reloads, ECN, rate caps, hostile peers, an outage of the lighthouse and relay, or a direct path that works one way only.
- [The checker's holes](closing-check-3.md#holes-in-the-checker) remain, except that it now sees a relayed handshake's reply.
- The runs total 73 minutes. The third check had found its rarest faults on VMs that were starved, and none here was made so.
