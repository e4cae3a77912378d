# Some lanes stayed down when 900 peers were behind a NAT

**Found by** a tester (a model): `check-storm --control` with `PEERS=900 WAIT=40`. After 40 s, 165 and 603 of 7,200 lanes were still down. Their base tunnels were up.

**Cause**, traced on 900 real daemons with a hub that printed its searches. The NAT keeps out the probes from the hub's own ports, and they use up its budget. A round that the budget refused still counted,
and a search with no data behind it rests after 30 s. So it ended with the budget free again and the lanes down: one had sent no probe at all, and others had eight paths that answered and were never validated.

**Fix** (`path/assign.go`). A search that no flow waits for takes no round after its wide ones, and does not rest, until the budget can pay for the paths that it needs. Nor does it draw more while enough answer and wait for the budget.

With the hub on one core and the peers on four, 398 lanes were down 5 s after the last base, and the traced searches had ended. With the fix all 7,200 were up 6 s after it. That is one run each.
The lost probes are still sent, so the lanes come later than with no NAT.

**Wrong guesses.** That the NAT ran out of ports: it held 28,000 sessions, and dropped none. The budget had been suspected first, and was cleared because the simulation does not show the bug.
It still does not, with 300 peers that are far off or paused.

**Test.** `TestIdleLanesGetPathsOnceTheBudgetAllows` failed before.
