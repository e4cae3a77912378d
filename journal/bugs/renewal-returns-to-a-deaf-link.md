# After a renewal, a peer went back to a link that only sends

**Found by** the `vhost2` tester, a model: `vhost2-renewal-returns-to-deaf-link`. Promise C4.

**How it showed.** A Laneway peer had left [such a link](link-that-only-sends.md). After a renewal it roamed there once more, and lost 0.6 s.

**Cause.** That the address had been given up was known only to the old tunnel, and was forgotten at any roam.

**First fix.** The address is kept until its test is answered, and passes to the next tunnel. The script lost nothing in 2 runs of 2, which was luck.

The `vnat` tester, a model, then saw it fail in 28 runs of 29, with about 10 packets lost where 52 were before. Two ways back were left.

- A responder's tunnel begins where the first copy of message 1 came from, until a packet shows where the reply arrived. The initiator had taken over its old base's path, so its packets were Away and showed nothing.
- If only the peer's base had left the address, it did not count as given up. The new tunnel roamed to the backup, and 2 s later back.

**Fix.** A tunnel that is confirmed by an Away packet, and is on an address that was given up, takes the old tunnel's path. An address that the old base had left counts as given up.
The script then lost nothing in 12 runs of 12. A peer that was killed and restarted, with or without its other link, was no slower than before.

**Rejected.** That tester's attempt did the first for any new tunnel. A peer that has restarted may have lost its other address. Its first packet is not Away, so it is now believed.

**Tests.** `TestRenewedPeerStaysOffALinkThatOnlySends` failed 5 times of 5 before the first fix. `TestRenewalBesideALinkThatOnlySendsLosesNothing` has a case for each way, and they failed 3 runs of 3 and 2 of 2 before. [A later audit](../checks/test-audit.md#the-tests-of-a-link-that-only-sends) could not make the first fail.
These tests used to leave it to chance where each host's search ended, and skipped a run that missed its case. Filters now steer the searches, and with the test of a given-up address taken out, both tests of roams fail 3 runs of 3.
On one crowded core the test of loss still lost a few packets in 1 run of 5. The first packets of the new tunnel were suspected, wrongly: it was the 5 ms queue of the test's links, which now have no rate.

Those tests pass with only the second half of the fix. `TestAnsweredRenewalDoesNotBeginOnAnAddressThatOnlySends`, in `internal/sim`, drops the packets that are not Away. Without the first half it fails on 30 seeds of 30.
