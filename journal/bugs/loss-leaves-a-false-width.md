# Plain loss left a quiet tunnel with a false `path_mtu`

**Found by** the `record2` tester, a model. Script: `record2-false-path-mtu-stays`. Promises O27, O29.

**How it showed.** A minute after 20 s of 40% loss, 4 of 12 ends that carried a ping a second still called their path narrow. With b7a7fb0 it was 2.

**Cause.** A search sends one probe of each size, so loss can mislead it, and only a busy tunnel searched again.

**Fix.** A search that changes the width is repeated after 30 s, busy or not, until two agree. In 4 runs of the script, 7 ends were misled and all had cleared a minute later.

**Cost.** One more search for each quiet tunnel on a narrow path. An upgrade in those 30 s leaves it out.

**Test.** `TestQuietTunnelMeasuresAgainOnce`, in `internal/sim`.
