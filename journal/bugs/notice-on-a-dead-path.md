# Open: a lighthouse's notice of a caller stays on a dead path

**Found by** the `record3` tester, a model: `record3-relay-request-stays-on-dead-path --nat --hop 14`. Promises B4, C6.

**How it showed.** Two hosts are behind NATs. The path on which the lighthouse sends to one dies, and the other calls it. The first call timed out and lost 276 datagrams, and the flow got through after 6.9 s.

**Cause.** The notice that has the host open its NAT draws no answer, and is sent by the thread that read the query. So nothing awaits it, and the lighthouse searches only when its check, every 5 s, finds that it has spoken and not been answered.

**An attempt.** Queries were left to the control goroutine, and each notice to a Laneway was awaited as a relay's request is (`awaitAnswer`). The test then passed on 3 seeds of 3.
It was dropped: a paused host was sent more probes than promised (`TestPausedHubBehindANATIsSentNoMoreProbes`), every query for an idle host would cost a search, and a lighthouse would answer on one thread.

**Untried.** Awaiting only a notice that follows an unanswered one by 250 ms, as a caller's second query does. That needs an event from the plane, and a bound for a site's restart.

**Test.** `TestLighthousesNoticeLeavesADeadPath`, in `internal/sim`, is the expected failure. It stalls for 6.7 to 6.9 s.
