# Open: on starved cores, a relay's rate cap drops frames far below its rate

> **Open: packets are reordered or lost.** A host that is short of CPU drops packets far below a rate cap, as a relay or at a reload.

**Found by** a developer, a model, with seeds 88108 and 917335 of `audit-chaos` and a build that logged each drop.

**How it showed.** A relay with a cap of 400 Mbit/s, which was offered well under a quarter of that, dropped 38,579 frames in 30 s as `rate_cap`. Relayed TCP stalled for 12 s. Two such runs shared four cores with other work.

**Cause.** Every frame under a cap waited for the timer's thread, which sends them one at a time, and at most 64 in a turn. It fell behind. CoDel then took the wait for congestion, and frames that were 400 ms old were dropped.
[Making up for a late alarm](busy-host-drops-under-its-cap.md) gives that thread the credit, but not the time.

**Partly fixed.** Frames leave from the thread that read them, if none of their channel waits, and the cap's unused time covers them and all that does.
Beside eight busy loops on four cores, the relay then dropped nothing in two runs of 10 s, against 85 and 91 frames.

**What is left.** A channel that has once had to wait stays with that thread until it has caught up. With a build and tests on the same cores, or three such fleets, the relay still dropped tens of thousands.
Queueing frames in batches, and not sleeping between turns, were each tried once at that load: 15,673 and, with both, 82,307 drops against 54,892. That shows nothing, so neither was kept.
A host's own packets also still wait for the timer, and lost up to 33 there.

A reload that changes the rate makes that worse. Beside twelve busy loops and a simulation on four cores, `packets-changed-cap-drops` lost up to 780 datagrams as `rate_cap`, in 10 runs of 14. 316aa351 lost up to 611, in 9 of 14.
With no change of rate each lost at most one, and without the loops none in 8 runs. By reading, `shape.Join` drops a flow's packets once its old cap has taken over 50 ms to empty. No fix was tried.

**Since then** [the threads that fill a cap also release it](../caps-on-workers.md), and a host's own packets pass one that has room. The runs on starved cores were not repeated.

**Tests,** in `internal/plane`. `TestFramesWithinARelaysCapDoNotWaitForItsTimer` covers the fix. `TestARelayWithALateTimerDropsNothingFarBelowItsCap` is an expected failure for what is left. The same timer paces what goes to a Nebula, so most of its losses count as `pacing`. With a prompt timer it loses nothing.
