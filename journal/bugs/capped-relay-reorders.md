# A relay whose rate cap was full reordered a flow at each renewal

**Found by** the `record4` tester, a model. Script: `record4-capped-relay-reorders`. Promises B2, N5 and O13.

**How it showed.** A transfer filled a relay's cap of 2 Mbit/s. Over four renewals of the relay or of the Nebula beyond it, 48 to 68 datagrams came out of order. A Laneway receiver dropped them as `late`.

**Cause.** Frames waited for the cap in a queue of their onward entry. A renewal makes a new entry, whose queue was served as a new flow's, ahead of the old one.

**Fix.** A new entry shares the queue of the one that it replaces, and all that waits there leaves by the new entry. The script then had none out of order, and nor did it on paths of 1 to 41 ms, or between two Nebulas.

**Wrong turn.** At first only a new frame turned the queue to the new entry. The test then lost one that left before it, by an entry that had been removed.

**Test.** `TestCappedRelayKeepsOrderWhenTheOnwardHopIsRenewed`, in `internal/plane`.
