# A heavy flow was moved to an idle lane that a NAT had forgotten

**Found by** the `record4` tester, a model: `record4-idle-lanes-lapse-at-a-nat`. Promises C4, C11, D1. Release b7a7fb0 has it too.

**How it showed.** With `lanes.open: always`, a heavy flow to a host behind a NAT began 40 s after the lanes had opened. It lost 0.2 s, with no fault in the network.

**Cause.** Nothing keeps an idle lane's session open, yet the lane stayed usable, so the flow moved there unprobed.

**Fix.** Where the peer is behind a filter, a lane with no flow takes none once its path has been unanswered for 30 s. The next heavy flow stays on the base, and has such lanes probed or replaced. The script loses nothing, with either kind of NAT.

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

## Open

Each has an expected failure in `internal/sim`. These fixes were considered, and not tried.

| Case | Test | Why it stays |
|---|---|---|
| An earlier release hands over no age, so its lanes are trusted for 30 s | `UpgradeFromAReleaseDoesNotReviveIdleLanes` (a test that went with [the older builds](../older-builds.md)) | To take no age for lapsed would withhold busy lanes too, until their load has been read |
| A NAT that forgets sooner | `TestHeavyFlowAvoidsIdleLanesAtANATThatForgetsSooner` | A lower limit withholds sound lanes, as above |
| A NAT that only what leaves keeps open. An answered probe, as at a renewal, prolongs our trust but not its session | `TestRenewalDoesNotProlongLanesThatANATIsAboutToForget` | The sender cannot tell this NAT from Linux's |
| `status` shows lapsed lanes as `up` | `TestLanesThatANATHasForgottenAreNotShownAsUp` | They may work, so `down` would be a false alarm at every idle peer, and `opening` would never end |
