# A renewal put all flows on one path

**Found by** the `lanes` tester, a model. Script: `lanes-renewal-crowds-flows-onto-base`. Promises C4, O13.

**How it showed.** Four flows of 5 Mbit/s, on paths of 12 with a round trip of 80 ms, lost about 100 datagrams at each renewal.

**Cause.** The new tunnel became primary with only its base, and its lanes took a round trip to open. Meanwhile the old tunnel's lanes sat unused.

**Fix.** A flow stays on its old lane until the new tunnel has a usable one, while the old tunnel is still heard. The old lanes close after a second, which bounds that.

**First attempt.** That alone still lost 33 datagrams of about 48. The flows reached the new tunnel, and waited on its base for another round trip while their lanes' paths were
proved. A flow that comes from a lane is now placed as a new flow is, without that wait: the new lanes start on the old ones' paths.

**Not done.** Putting off the promotion, as the tester proposed. An older peer promotes at once, so the two ends would disagree.

**Cost.** Each packet of a waiting flow looks its route up again. Beyond a round trip of about 0.5 s the old lanes close first, and the flows meet on the base as before.

**Test.** `TestRenewalKeepsFlowsOnLanes`, in `internal/sim`.
