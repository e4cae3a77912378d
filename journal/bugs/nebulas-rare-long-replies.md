# Partly open: a lightly used tunnel never left a path that dropped Nebula's long packets

> **Open: traffic stays down.** A Nebula's long packets are lost on a narrow path if they are rare. Lower `tun.mtu`.

**Found by** a tester (a model): `ledger-nebulas-long-replies-stay-on-narrow-path`.

**How it showed.** A host polled a Nebula once a second. Once the way back dropped what was over 1,200 bytes, no reply came for all 40 s of the fault.

**Cause.** Only gaps in Nebula's counter show that. The first one counted only among several, or within a second of a long datagram. One lost datagram a second is neither.

**Fix.** A gap also counts if none of the peer's data came in that reading. Four in a row, each within 2 s of the last, are still needed, and a spare must then answer 37 probes.

**Cost.** A path that loses four such replies in a row by chance is left too.

**Test.** `TestNebulasRareLongRepliesLeaveANarrowPath` lost 20 of 20 replies before.

**A second fix.** Replies that were over 2 s apart never added up: a real 1.11.1 had none of 20 long pings answered when they were 3 s apart (`audit4-nebulas-rare-long-replies`).
On a direct path the evidence now stands for up to 30 s while none of the peer's data arrives. That script then had 16 of 20 answered, in one run. `TestNebulasRarerLongRepliesLeaveANarrowPath` failed before.

The first form of it covered relayed tunnels too, and failed `TestIdleNebulaResumesAfterAFullRelayTableHasDroppedItsEntry`. Gaps in an idle Nebula's counter added up there. By reading, the tests that followed kept its entry in the full table.

To look for needless moves, 54 simulated pairs ran for ten minutes each, with light traffic and plain loss on every way back. The fix lost none of our data.

| Loss | Changes of our port, before | After |
|---|---|---|
| 1% | 0 | 0 |
| 5% | 81 | 82 |
| 15% | 19 | 25 |

On real daemons, with a one-way stream and 2 to 5% loss on every way back, a tester (a model) counted 35 needless moves with the fix and 19 without, in 17 runs each. None lost data.

After such a gap the counters are also read for up to 30 s, where it was 2 s.

**A third fix.** Replies that were over 30 s apart never added up, nor did those over 2 s apart with short data between them. The evidence had lapsed only because it kept the tests going.
The tests now end as before, and the evidence stands until a long datagram comes, or 40 others have crossed with no gap.
That alone still lost 20 replies of 20: the tunnel moved, passed for idle 20 s later, and went back. So light traffic that has left a narrow path now counts as idle only after 90 s, and after its return one gap moves it again.
To stay off for the whole five minutes failed `TestAnyFaultsLeaveAMonitorThatWorks`, which wants an idle tunnel back in three.

**Cost.** Such a tunnel is idle off the listen port for 90 s, where it was 20 s.

**Tests.** `TestNebulasLongRepliesLeaveANarrowPathThoughAMinuteApart` and `TestNebulasRareLongRepliesLeaveANarrowPathThoughShortOnesComeBetween`.

**Still open.** The first four replies are lost, and one at each return. By reading, replies that are over 90 s apart each meet a return, and are all lost. One gap is no evidence, as any path has some. `TestNebulasRareLongRepliesLeaveANarrowPathInTime` is an expected failure.
