# An upgrade forgot a handshake that was out

**Found by** the `record3` tester, a model. Script: `record3-upgrade-during-handshake`. Promises O13, O14, C4.

**How it showed.** An upgrade fell between a renewal's two messages, and 5.5 s of a relayed Nebula's traffic was dropped as `unknown_index`.

**Cause.** Nebula sends on a tunnel as soon as it has answered. No dial is handed over, so the successor cannot read that answer, and no recv_error goes through a relay. It renewed again only at its first check.

**First fix.** The successor at once renews each tunnel to a Nebula that has an old certificate of ours. That needs nothing from the old process, so it works from earlier releases too.

That left a loss of one round trip, 0.26 s.

**Again, after a pause.** Once [a silent peer's way stayed open](pause-behind-a-nebula-relay.md), our call reached a paused Nebula's socket. An upgrade then cost 13 s of its traffic, as the `vfinal` tester, a model, showed
with `vfinal-upgrade-beside-paused-peer-cuts`. The handover now says that a call was out, and the successor calls a relayed Nebula again. That lost 0.12 s. A first try went through `renew`, which does nothing
for a tunnel that is not stale. The test is `TestUpgradeBesideAPausedRelayedNebula`.

**Fix.** A dial to a Nebula that has a tunnel is handed over: message 1, its ephemeral key, and the data that has come early. The successor repeats the message, in case the old process had read the reply.
Both scripts lose nothing. A certificate that changes again between the call and the upgrade still needs a new call, and loses the round trip.

**Tests.** `TestUpgradeDuringARenewalFinishesItsHandshake`, in `internal/sim`, and `TestUpgradeDuringARenewalLosesNothingFromNebula`, in `e2e`.

## A first contact

**Found by** a developer, a model, by reading. Script: `loss4-upgrade-at-first-contact-loses`.

A Nebula 1.11.1 answered our first call and began to send, while its reply was dropped. An upgrade 0.7 s later lost all that it had sent until then: 76 or 77 datagrams, and 74 to 77 with b7a7fb0. With no upgrade none was lost.
The successor calls again at once, so a prompt reply leaves about a round trip to lose. One run on a crowded core lost all 4 s, and kept no log. In another, the upgrade itself was starved for 3 s.

A call was handed over with its peer's tunnels, and this peer had none.

**Fix.** The handover has a list of such calls, each with its purpose and early data. A release that lacks the list ignores it. An earlier attempt had worked, and was dropped only for want of time to try it with relays and a crowd.
The list has the newest 128, as each costs a public-key operation during the pause, and a scan can have 4,096 out. The rest begin again, as before.

**Tests.** `TestUpgradeDuringAFirstCallLosesNothingFromNebula`, in `e2e`, now loses 0 of 1,481. `TestUpgradeFinishesFirstCallsThatNebulasHaveAnswered`, in `internal/sim`, has 20 calls through a lighthouse, half of them relayed.
