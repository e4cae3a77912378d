# Peers that cannot hear a hub slow the others' first contact (in part open)

> **Open: flows take over 3 s to resume.** First contact is slow at a hub that many cannot hear.

**Found by** the `vsmall` tester, a model: `vsmall-deaf-site-slows-first-contact`. b7a7fb0 has it too.

**How it showed.** 40 peers called a hub and got no replies. Other callers, with seven ways back of eight dead, took over 3 s in 18 calls of 36. Without the 40, all took 2 s at most.

**Cause.** Their unconfirmed tunnels make the hub take itself for crowded, so it replies from fewer ports.

**Fix** (`isNewcomer` in `mesh/responder.go`). However many wait, two Laneway callers a second, after eight, are replied to in full until their message 1 is 3 s old. A deaf peer that calls again within 3 s repeats its message, and so has only one such turn.
In the script 0 of 24 calls then took over 3 s, against 7 of 12. The deaf peers drew no more replies than before, and `TestCrowdDoesNotSlowASlowHub` counted the same messages.

**Rejected,** by arithmetic: counting only young tunnels as the crowd. Forty deaf peers, each answered afresh every 15 s, would then draw 256 replies a second, and use up the budget.

**Still open.** Callers that come faster than that, or whose clocks are over 3 s behind the hub's, are treated as before. A higher rate would take the probes that the hub's failovers need.

**Fixed since.** At the default `lighthouse.interval` of 10 s each call has a new message, so 20 deaf peers took every turn by themselves. The `vchaos3` tester, a model, found that (`vchaos3-deaf-peers-take-every-turn`): 18 calls of 48 took over 3 s.
A caller that has left a tunnel unconfirmed for 3 s now gets no turn, which needs no new table. `TestDeafPeersThatKeepMakingNewCallsDelayNoOtherCaller` stalled for up to 11 s before.

**Tests.** `TestPeersThatCannotHearAHubDelayNoOtherCaller` passes 30 seeds. Its callers begin 4 s after the deaf peers. From 2 s, while those still have their turn, 8 calls of 360 were late, against 8 of 12 before.
`TestPeersThatCannotHearAHubDelayNoBurstOfCallers` and `TestPeersThatHaveJustCalledAHubInVainDelayNoOtherCaller` are the expected failures.
