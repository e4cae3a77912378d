# A lighthouse's notice of a caller stayed on a dead path

> **Open: flows take over 3 s to resume.** First contact from a Nebula is slow past a Nebula lighthouse's dead path.

**Found by** the `record3` tester, a model: `record3-relay-request-stays-on-dead-path --nat --hop 14`. Promises B4, C6.

**How it showed.** Two hosts are behind NATs. The path on which the lighthouse sends to one dies, and the other calls it. The first call timed out and lost 276 datagrams, and the flow got through after 6.9 s.

**Cause.** The notice that has the host open its NAT draws no answer, and is sent by the thread that read the query. So nothing awaits it, and the lighthouse searches only when its check, every 5 s, finds that it has spoken and not been answered.

**An attempt.** Queries were left to the control goroutine, and each notice to a Laneway was awaited as a relay's request is (`awaitAnswer`). The test then passed on 3 seeds of 3.
It was dropped: a paused host was sent more probes than promised (`TestPausedHubBehindANATIsSentNoMoreProbes`), every query for an idle host would cost a search, and a lighthouse would answer on one thread.

**Fix.** A caller whose first tries fail [calls through the lighthouse](../nat-traversal.md). Such calls are rare, so the control goroutine passes each on by the host's spare paths too. Nothing is awaited, and no search begins.
A sender does the same when its path to an idle peer has died. A first version did so for any silent peer, and a paused one was again sent more than promised: 59 datagrams for 56.

**Left.** A Nebula caller or lighthouse has no such call, and a host without `punchy.punch` has no spare paths.

**Test.** `TestLighthousesNoticeLeavesADeadPath`, in `internal/sim`, stalled for 6.7 to 6.9 s before.

**Fixed for a Nebula lighthouse.** [The watch](failover-with-nebula-over-3-s.md#fixed-nebula-speaks-first) mends its path within 2 s, and the caller asks again. But `punchy.delay` then took 91 calls of 100 past 3 s.
A notice that comes within a second of that repair most likely repeats a lost one, so it is now punched for at once. None of 200 is late (`TestNebulaLighthousesNoticeLeavesADeadPath`).

**Still open** if the caller is a Nebula too. It does not ask again until its call has timed out, and nothing tells us who called. `TestNoticeOfANebulaCallerLeavesADeadPath` is an expected failure.
