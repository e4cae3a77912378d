# A heavy flow was moved to an idle lane that a NAT had forgotten

**Found by** the `record4` tester, a model: `record4-idle-lanes-lapse-at-a-nat`. Promises C4, C11, D1. Release b7a7fb0 has it too.

**How it showed.** With `lanes.open: always`, a heavy flow to a host behind a NAT began 40 s after the lanes had opened. It lost 0.2 s, with no fault in the network.

**Cause.** Nothing keeps an idle lane's session open, yet the lane stayed usable, so the flow moved there unprobed.

**First fix.** Where the peer is behind a filter, a lane with no flow takes none once its path has been unanswered for 30 s. The next heavy flow stays on the base, and has such lanes probed or replaced. The script loses nothing, with either kind of NAT.

**Cost.** That flow gets its lane only after a search, much as with lanes that open on demand. The log still calls the old paths dead.

**Two attempts,** neither of them kept. Each probed an idle lane every 10 s, while the tunnel carried anything.

| Probe | Gained | Against it |
|---|---|---|
| Of full size | In simulation the loss went from 160 packets to none, or to 15 after a wholly idle time | It failed `TestSmallFilesAreNotOutweighedByProbes`. It was not limited to `always` |
| Short, and only with `always` | The script lost nothing in three runs | The simulation still lost 160 after five minutes. Its NAT, unlike Linux's, is refreshed only by what leaves |

**Rejected.** Punching each lane's path. Only the sender knows which paths its lanes have, and a NAT need not keep a session for what comes in.

**Tests.** `TestHeavyFlowAvoidsIdleLanesThatANATHasForgotten` and `TestHeavyFlowLosesNothingOnLanesThatHaveIdledAtANAT` lost packets before. The first also upgrades the sender, which hands over how long each lane has been unanswered.

## What the `vwatch4` tester, a model, found in the fix

**A renewal revived such lanes** (`vwatch4-renewal-revives-lapsed-lanes`: 0.14 s lost, where b7a7fb0 loses nothing). New lanes took over the old paths unprobed, and that counted as an answer. Now an idle lane into a filter passes its path on only if that was answered in the last 5 s. `TestRenewalDoesNotReviveLanesThatANATHasForgotten` lost 179 packets before.

**Sound lanes were withheld** (`vwatch4-sound-lanes-are-withheld`). The limit was first 25 s, and lanes on demand close after 30 s. Two flows that resumed in between overflowed the base, and lost 49 to 82 datagrams with default settings. The two times are now the same. In `TestFlowsIntoANATResumeOnLanesThatAreAboutToClose` the base carried ten times as much before.
The script, which had lost in four runs of four, then lost 35 and 42 datagrams in two of twelve. Release b7a7fb0 lost 34 in one of twelve, on shared cores. Those losses were not traced.
The longer limit gives up the margin under Linux's 30 s. With `always`, flows still wait for a probe after a longer pause, even if the NAT has kept their lanes.

## Keepalives

Three cases were left: a NAT that forgets within 30 s, one that only what leaves keeps open, and `up` in `status` for a lapsed lane.

**Rejected.** Proving every idle lane before a flow takes it. That is the withholding above, at every pause.

**Fix.** While a tunnel has had data in the last 30 s, each lane into a filter gets a probe every 10 s, and a Punch with no ports. The peer answers that Punch on the same path, which both attempts above lacked.
So lanes on demand never lapse, and the trust in one that is unanswered can fall from 30 s to 14. A lapsed lane is shown as `idle`.

**Cost.** Two short datagrams each way for each such lane in 10 s, at most. An idle tunnel sends none. A peer of da8302b ignores that Punch, so only a NAT like Linux's is kept open for it.

**Two faults in the fix,** both caught by older tests.
- After a renewal, lanes that were open in the NAT hid it from the new tunnel, which sent no keepalives and lost 115 packets. It now takes over the routes that the peer had opened.
- A paused hub answers no port, and so looks filtered. Each peer sent it 16 more datagrams. None is sent now unless the base works.

**Tests.** `TestHeavyFlowAvoidsIdleLanesAtANATThatForgetsSooner` and `TestRenewalDoesNotProlongLanesThatANATIsAboutToForget` were expected failures.
So was `TestLanesThatANATHasForgottenAreNotShownAsUp`, whose light traffic now keeps the lanes alive. It has none any more, and `TestLightTrafficKeepsLanesIntoANATUp` checks that `up` is true in the old scene.
