# A relayed host that returned to its better link lost the frames in flight

**Found by** the `record3` tester, a model: `record3-hop-failback-loses`. Promise C4. b7a7fb0 has it too.

**How it showed.** All hosts ran Laneway, and the backup link was 30 ms longer. In one or two returns of four, all 8 or 9 datagrams on the backup were dropped as `late`.

**Cause,** which the tester found. The move is followed by a test on the new path, and that shares its counter with the frames. Only a frame from a new path made the receiver wait at a gap, so a test that came first gave the gap up.

**Fix** (`noteFrame` in `plane/commit.go`). A Laneway's message from another path than its frames' starts the wait too, if it leaves a gap. It does not count as a change of the frames' path, since tests often take the primary path while frames do not.
The script then lost nothing in eight returns, four of them with Nebula at the far end.

**Test.** `TestRelayWaitsForTheFramesThatATestOvertakes`, in `internal/plane`, lost 10 packets of 30 before.
