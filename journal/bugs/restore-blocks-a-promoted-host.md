# A restore blocks a host that has gained a group

**Found by** a tester, a model, at dd8a1f9f. Script: `t-fleet-restore-blocks-a-promoted-host`.

**How it showed.** With a lighthouse off, a restored authority blocked a sound certificate, and the host had no tunnel. With `--trust-database`, the group was silently lost.

**Cause.** The certificate is learned into an old row, which denies its new group. That is published before the round ends.

**Open.** No fix was tried, for lack of time. A policy's grants have since come to be merged, which should spare a host whose grant is handed back first.

**Test.** `TestAnOldRowDoesNoHarmToAPromotedHost`, an expected failure. It drives the store alone, with no policy's grant handed back first.
