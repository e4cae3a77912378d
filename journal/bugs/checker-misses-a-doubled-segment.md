# The chaos checker could miss a doubled TCP segment, and reordering at Nebula

**Found by** reading (T2), in [the third closing check](../checks/closing-check-3.md#holes-in-the-checker).

**Cause.** The ledger nets what was sent against what was delivered, so a lost copy paid for a doubled one with the same key. The hole was narrower than it was thought to be.
In `lanelab chaos` the key holds TCP's timestamp, so it was open only to duplicate acknowledgements, which differ in nothing else than their IP ID. In the drill, 31 connections of 32 are keyed without the timestamp, and there any lost retry hid a double.

**Fix.** An empty segment's key includes its IP ID, which offloads do not rewrite. For the drill's rough connections, each end also books the segments that it sees a second time with the same whole header, within 5 to 10 s.
Senders have almost none, so the record stays small. Keying all data by its timestamp would have taken two entries for each millisecond of each connection.

Order at a Nebula receiver was not judged while *any* path reordered. It is now excused only if the pair's data was on that path within a second, or did not come directly.

**Tests.** `TestLostCopyDoesNotHideADoubledSegment` and two cases of `TestCheckerKeepsToEachPromisesScope`. The old checker failed six of their cases.

## What the checker still does not see

| Hole | What covers it |
|---|---|
| Data sent twice in one millisecond with the same header, of which one copy is lost and the other doubled | Nothing. The numbered UDP takes the same replay check |
| Loss during an upgrade. Under the run's load, full queues and the faults of paths lose more | `TestUpgradeUnderLoad` |
| The times of promise 5. It allows 45 s | `TestNoOrphansHoweverATunnelEnds` |
| An outage of the lighthouse and relay, a reload, and a pair whose every path works one way | The drill stops a lighthouse. The rest have end-to-end tests of their own |
