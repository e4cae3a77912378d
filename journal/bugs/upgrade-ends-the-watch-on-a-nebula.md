# An upgrade during an outage ended the watch on a Nebula that only sends

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** the `core4` tester, a model: `core4-upgrade-ends-the-watch-on-a-nebula`. Promises O15, N6, H3. Release b7a7fb0 has it too.

**How it showed.** A host that only received lost both its links, was upgraded 2 s later, and got its backup back. The stream stalled for 17 s, until Nebula's own timeout, and behind a NAT it did not resume. Without the upgrade the stall was 2.3 s.

**Cause.** A new monitor tests its path only once data moves, and none comes by a dead path.

**Fix.** The state marks each tunnel that carried data in the last 2 s, or had a test unanswered. The successor tests those, 2 ms apart. The script's stall is now 3.7 s, with or without a NAT. Where one link dies just before the upgrade, it is 0.5 s.

**Cost.** One test for each busy Nebula at an upgrade. The search starts afresh.

**Still open.** Earlier releases hand over no mark, nor when a tunnel was last used, so the upgrade from one has the bug.

**Tried for that.** Testing every tunnel that such a release hands over passed the simulation. It was taken out, for a reason found by reading: an unanswered test ends a tunnel in about 10 s, so the upgrade would drop every idle Nebula that is asleep or out of reach, and one that cannot call us would stay cut off. The successor cannot tell the two kinds apart.

**Tests.** The two stories of a sending Nebula in `TestAnUpgradeIsAReloadAndAPause` failed before. `UpgradeFromAReleaseFindsASendingNebulaAgain` (a test that went with [the older builds](../older-builds.md)) is expected to fail.
