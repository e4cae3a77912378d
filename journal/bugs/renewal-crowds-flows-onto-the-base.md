# A renewal put flows on one path

**Found by** the `lanes` tester, a model. Script: `lanes-renewal-crowds-flows-onto-base`. Promises C4, O13.

**How it showed.** Four flows of 5 Mbit/s, on paths of 12 with a round trip of 80 ms, lost about 100 datagrams at each renewal.

**Cause.** The new tunnel became primary with only its base, and its lanes took a round trip to open. Meanwhile the old tunnel's lanes sat unused.

**Fix.** A flow stays on its old lane until the new tunnel has a usable one, while the old tunnel is still heard. The old lanes close after a second, which bounds that.

**First attempt.** That alone still lost 33 datagrams of about 48. The flows reached the new tunnel, and waited on its base for another round trip while their lanes' paths were
proved. A flow that comes from a lane is now placed as a new flow is, without that wait: the new lanes start on the old ones' paths.

**Not done.** Putting off the promotion, as the tester proposed. An older peer promotes at once, so the two ends would disagree.

**Cost.** Each packet of a waiting flow looks its route up again. Beyond a round trip of about 0.5 s the old lanes close first, and the flows meet on the base as before.

**Test.** `TestRenewalKeepsFlowsOnLanes`, in `internal/sim`.

## Two more causes

After the fix, the script lost 143 datagrams within 0.15 s in 1 run of 4. That run kept no trace. A reviewer, a model, then ran a shorter copy 36 times on busy cores, and read the lanes' counters.
Six runs lost 8 to about 90 on the new lanes within a second of the renewal, and two lost 83 and 264 on the new base. Several lost as much before any renewal, so these are not rates for an idle host.

| Cause | In simulation | Lost |
|---|---|---|
| Flows take the first new lanes, and which of those share a path is not handed on. They are parted again about 0.1 s later | 10 seeds of 20, if each flow needs a whole path | 2 to 376 |
| A peer that is silent for 100 ms ends the wait, and the flows meet on the base | 20 of 20, with a stall of 200 ms | About 57 |

With no renewal, neither case loses anything. `TestRenewalKeepsFlowsOnLanes` passes on 100 seeds, as its paths have room for two flows and its hosts never stall.

**Failed attempt.** A flow took the new lane that had its old route, if one was usable. 7 seeds of 20 still lost. Lanes get their routes in the order of the answers, and on real hosts a busy route was often not among them.

**Fix.** Each new lane takes the path of the old lane with its number (`lanes/renewal.go`). A flow waits for that very lane, and keeps it. The wait now outlasts 700 ms of silence,
as the old tunnel's own failover does. On a dead tunnel that costs at most the round trips that the new lanes take.

1 seed of 60 still lost, as a lane that was on the tunnel's primary path was refused it. It now keeps that too.

**The same mistake.** By reading, light flows that were spread over the lanes also met on the new base, until its own rate had risen. The new tunnel now starts out spreading them.

**Test.** `TestRenewalKeepsFlowsOnSeparatePaths` has both causes, light flows, and a renewal by either host or both.

## Very long paths

The old lanes closed after a fixed second. That is too soon at a round trip of 0.6 s, where 127 datagrams were lost on each of 3 seeds.

**Fix.** They stay for three probe timeouts, if that is longer (`driver.overlap`). `TestRenewalKeepsFlowsOnLanesOfVeryLongPaths` then loses nothing.

**Wrong guess.** This was left undone because a peer closes the old tunnel after 2 s. But a probe timeout is at most 0.7 s, so the lanes need no more time than the tunnel has.
Beyond a round trip of 0.7 s, which nothing here is built for, flows can still meet on the base. Dozens of lanes, which open eight to a round trip, were not tried.
