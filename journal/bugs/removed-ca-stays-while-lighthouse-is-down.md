# A removed CA stayed trusted while a lighthouse was down

**Found by** a tester, a model. Script: `t-fleet-removed-ca-stays-while-lighthouse-is-down`.

**How it showed.** The authority restarted with one lighthouse off. A CA was taken out of `other-cas.pem`, and its hosts still got in. Status warned, and `fleet trust` exited 1.

**Cause.** A drop dated the whole list of CAs, so an old database's list would have outranked a later one. It therefore waited for every ledger.

**Fix** (`admin.DropOtherCAs`). Each drop has its own time already, and outlasts any merge. So it leaves the list's date alone, and waits for nobody, as a revocation does.

**Test.** `TestACAIsDroppedWhileALighthouseIsDown`, which also checks that a CA which only the absent ledger knows is kept.
