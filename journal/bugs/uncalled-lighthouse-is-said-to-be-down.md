# A lighthouse that was never called was said to be down

**Found by** the `clients` tester, a model: `clients-uncalled-lighthouse-is-said-to-be-down`.

**How it showed.** "No lighthouse answers", and the condition of `LanewayNoLighthouse`, on a lighthouse that listed another, and on a host with `lighthouse.interval: 0`.

**Cause.** Having no tunnel was taken for having no answer.

**Fix** (`daemon/snapshot.go`). A lighthouse lists none. A host that sends no updates marks one `uncalled` unless it has a tunnel, or a handshake that is under way or failed in the last minute. `laneway_lighthouses` leaves those out, so alert rules need no change.

**Cost.** Such a host reports a dead lighthouse only while it needs one.

**Test.** `TestOnlyALighthouseThatWasCalledCanBeMissing`.
