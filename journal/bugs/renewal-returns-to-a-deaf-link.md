# Partly open: after a renewal, a peer went back to a link that only sends

**Found by** the `vhost2` tester, a model: `vhost2-renewal-returns-to-deaf-link`. Promise C4.

**How it showed.** A Laneway peer had left [such a link](link-that-only-sends.md). After a renewal it roamed there once more, and lost 0.6 s.

**Cause.** That the address had been given up was known only to the old tunnel, and was forgotten at any roam.

**Fix.** The address is kept until its test is answered, and passes to the next tunnel. The script lost nothing in 2 runs of 2, which was luck.

**Still open.** The `vnat` tester, a model, saw it fail in 28 runs of 29, with about 10 packets lost where 52 were before. The new tunnel begins on the address that the handshake came from, so no roam is tested.

**An attempt,** by that tester, began it on the old tunnel's path if that address had been given up. 5 runs of 6 lost nothing, and one lost a packet.
It was not taken: it was not tried with a peer that has restarted, whose other address may be gone.

**Test.** `TestRenewedPeerStaysOffALinkThatOnlySends` failed 5 times of 5 before. `TestRenewalBesideALinkThatOnlySendsLosesNothing` is an expected failure, and showed the loss in 1 run of 6.
