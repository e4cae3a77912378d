# A paused hub was asked to open paths

**How it showed.** `TestPausedHubKeepsItsTunnels` failed 2 runs of 38, and twice in CI on a busy machine. In a capture, most peers sent the hub the same 56 control datagrams, and a few sent 44 punches and requests more.

**Cause, by reading.** A search took a recent search by the peer for a sign that it was alive and cut off one way. That held even if the peer had been answering since, as a hub has that searched during a storm of arrivals.

**Fix.** The peer's search counts only if nothing has been answered since, which was already the rule for probing its ports. The test was not repeated often enough to prove the cure.

**Review**, by another model and by reading only, found no fault. The condition is that of `seekersPaths`, and a peer that cannot hear us answers nothing, so it still counts as searching. No test fails without the fix.
