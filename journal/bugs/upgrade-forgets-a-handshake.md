# An upgrade forgets a handshake that is out (half open)

**Found by** the `record3` tester, a model. Script: `record3-upgrade-during-handshake`. Promises O13, O14, C4.

**How it showed.** An upgrade fell between a renewal's two messages, and 5.5 s of a relayed Nebula's traffic was dropped as `unknown_index`.

**Cause.** Nebula sends on a tunnel as soon as it has answered. No dial is handed over, so the successor cannot read that answer, and no recv_error goes through a relay. It renewed again only at its first check.

**Fixed:** the wait. The successor at once renews each tunnel to a Nebula that has an old certificate of ours. That needs nothing from the old process, so it works from earlier releases too.

**Open:** the script still loses one round trip, 0.26 s. The old process would have to finish its dials first, or hand over their Noise state. Neither was built, for lack of time.
On a direct tunnel, a handshake that is out for another reason, such as worn keys, still waits for the check.

**Again, after a pause.** Once [a silent peer's way stayed open](pause-behind-a-nebula-relay.md), our call reached a paused Nebula's socket. An upgrade then cost 13 s of its traffic, as the `vfinal` tester, a model, showed
with `vfinal-upgrade-beside-paused-peer-cuts`. The handover now says that a call was out, and the successor calls a relayed Nebula again. That loses 0.12 s. A first try went through `renew`, which does nothing
for a tunnel that is not stale. The test is `TestUpgradeBesideAPausedRelayedNebula`.

**Tests.** `TestUpgradeDuringARenewalCallsARelayedNebulaAgain`, in `internal/sim`. `TestUpgradeDuringARenewalLosesNothingFromNebula`, in `e2e`, is expected to fail.
