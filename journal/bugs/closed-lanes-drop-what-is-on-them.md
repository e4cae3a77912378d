# Closing lanes dropped what was on them

**Found by** the `record` tester, a model. Script: `record-lane-count-reload-loses`. Promises C4, C11.

**How it showed.** A reload that lowered `lanes.count` lost 50 to 150 ms of traffic, as `unknown_index`.

**Cause.** A host removed its lanes' indexes in the step in which it decided to close them, a round trip before the peer had left them. The peer did the same
on reading the Hello, which by reading can also be read ahead of data. Flows left the lanes with no marker, as they leave a dead path.

**Fix.** Closing stops the sending, and flows move with a marker. The lanes receive for another second and a probe timeout, and then until all that had come by then has been read.

**Cost.** A closed lane keeps its index and keys for that second, but not past its tunnel. An older peer still drops what is on its way to it.

**Test.** `TestReloadThatClosesLanesLosesNothing`, in `internal/sim`.
