# TCP waited after an outage in which its reader caught up

**Found by** a tester, which is a model: `t-core-shut-window-waits-out-an-outage`.

**How it showed.** A reader was behind, with its window shut, as a cut of 20 s began, and caught up during it. TCP then waited 8.9 to 10.1 s after the cut, in 6 runs of 6 between two Laneways. Other lengths gave up to 14.9 s.

**Cause.** The one update that opens the window is lost, and the sender's window probes have backed off. Linux undoes only the back-off of a retry for an ICMP error, so [that cure](slow-after-an-outage.md#fixed-the-timeout-no-longer-grows) does not reach it.

**Fix** (`plane/reopening.go`). The reader's host notes each flow that offers no window. If that has lasted 1 s, the update waits unsealed until the peer has been heard, and the peer is tested or called meanwhile, for up to 15 minutes.
So it leaves once, on whichever tunnel then works. A later packet of the flow sends it on at once, and waits in its place if it is an update too. After cuts of 3 and 14 s, TCP resumed within 0.71 s in 20 runs of each.

| Not chosen | Why |
|---|---|
| Keep the sealed update as a tail for longer | It dies with the tunnel, after about 10 s |
| Send the update, or the last probe, again on the new tunnel | It may have arrived, and a packet must not come twice |
| Give the reader's kernel a made-up window probe | It puts a TCP segment in the peer's name on the device |
| Shut the peer's gate until a test is answered | That holds all its flows, and lasts only 8 s |

**Wrong guess:** that any later acknowledgement can stand for the update. A keepalive pushed it out into the cut, in 20 runs of 20, and a keepalive's window does not count. They now wait behind it.

**Two regressions,** which a tester found in the first version, with no fault:

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `v-ops-updates-starve-each-other` | With 300 to 900 slow readers at 80 ms, new data took up to 2.9 s, against 0.15. With 600 it now took up to 0.26 in four runs, one of them beside twelve busy loops. A fifth, beside a build and two other rigs, had 3.1, which is unexplained | Every update had the tunnel tested, and none left while a test was out | A peer that is heard within 10 ms is not tested. An update also leaves if a later one's test has begun since its own was answered |
| `v-ops-held-update-misses-its-answer` | On a LAN, an update waited for the sender's probe in 19 aimed tries of 44, and now in 0 of 25 | The time of hearing moves in steps of 1 ms, so an answer could go unnoticed. There was only one test | An answer that does not count draws another test |

**Cost.** On an idle tunnel, a window that was shut for over 1 s opens one round trip and about 15 ms later, and on a busy one about 5 ms. Each packet from the device is checked for a window of 0.

**Not covered.** As after any [lost packet at a Nebula](slow-after-an-outage.md), TCP still waits for its probe if the reader's host runs Nebula. So it does if that host still hears the peer, is upgraded in the outage, or has several gateways to the sender.

**Tests.** `TestAShutWindowOpensInTimeAfterAnOutage`, on the real kernel, and in `internal/plane` `TestOnlyTheLatestUpdateOfALongShutWindowWaitsForItsPeer` and `TestAWaitingUpdateAndTheTestsOfItsTunnel`.
