# Nebula delivered an old tunnel's data behind a new one's

**Found by** the `audit` tester, a model.

| Script | Trigger | Out of order | After |
|---|---|---|---|
| `audit-close-reorders-at-nebula` | `laneway close`, and the next tunnel takes a way that is 40 ms quicker | 144 | 0 |
| `audit-paused-relay-reorders-at-nebula` | A relay pauses for 12 s, and a direct path appears after 7 | 268 | 0 |

**Cause.** The close followed the data on the slow way, and nothing was remembered of an ended tunnel. A replaced one was looked after only if it had had data in the last 5 s.

**Fix.** [Data waits until Nebula is known to refuse the old tunnel's](../proving-a-change-of-tunnel.md#to-a-nebula), however that ended. A failover within one tunnel also skips counters for unproved data of any age.
The extra close from the listen port is deleted. The cost is in that entry.

**Tests.** `TestNebulaRefusesAStalledRelaysBacklogBeforeItGetsNewData`, in `internal/sim`, and `TestALateFailoverSkipsOnlyPastUnprovedData`, in `internal/plane`.
