# Open: peers that cannot hear a hub slow the others' first contact

**Found by** the `vsmall` tester, a model: `vsmall-deaf-site-slows-first-contact`. b7a7fb0 has it too.

**How it showed.** 40 peers called a hub and got no replies. Other callers, with seven ways back of eight dead, took over 3 s in 18 calls of 36. Without the 40, all took 2 s at most.

**Cause**, by reading. Their unconfirmed tunnels make the hub take itself for crowded, so it replies from fewer ports.

**Fix.** None was tried.

**Test.** `TestPeersThatCannotHearAHubDelayNoOtherCaller` is the expected failure.
