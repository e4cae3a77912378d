# After a Nebula lighthouse had been away, hosts behind NATs could not be called

**Found by** the `core3` tester, a model: `core3-nebula-lighthouse-keeps-pool-port`. Promises N1, D1, D4. b7a7fb0 has it too.

**How it showed.** The lighthouse came up 1.5 s after six hosts behind port-keeping NATs, and none could be reached afterwards. After its restart, two could not. No path was dead.

**Cause,** which the tester found. A late retry leaves from the listen port and then from a pool port. Nebula makes the tunnel for the first copy, but hands out the source of the last. The host punches only from its tunnel's port.

**Fix** (`callLast` in `mesh/dial/reply.go`). If a call to a Nebula lighthouse has used the pool, its message 1 is repeated on the tunnel's path 0.3 s after the reply, and at 0.9 and 2.7 s in case of loss. The script then reaches all six.

**Cost.** Three more copies and tests for that lighthouse to read. By reading, an upgrade within those 0.3 s forgets them all.

**Rejected,** by reading: punching from every port that the call has used. There can be 65.

**Test.** `TestNebulaLighthouseIsLastCalledFromTheTunnelsPort`, in `internal/sim`, failed on every seed before.
`TestHostInANATCanBeCalledThoughItsNebulaLighthouseCameLate` has real lighthouses. In one run without the fix it failed with 1.9.5, and passed with 1.11.1.

**A regression,** which the `vchaos3` tester, a model, found (`vchaos3-last-call-makes-a-ghost`). A lighthouse that restarted within those 3 s made a new tunnel of the copy, and its data was lost for 4.7 s.
Each copy now waits for the answer to a test, as the tester proposed. `TestRestartedNebulaLighthouseIsSentNoFinishedHandshake` failed on every seed before.
