# After a renewal, a peer went back to a link that only sends

**Found by** the `vhost2` tester, a model: `vhost2-renewal-returns-to-deaf-link`. Promise C4.

**How it showed.** A Laneway peer had left [such a link](link-that-only-sends.md). After a renewal it roamed there once more, and lost 0.6 s.

**Cause.** That the address had been given up was known only to the old tunnel, and was forgotten at any roam.

**Fix.** The address is kept until its test is answered, and passes to the next tunnel. The script lost nothing in 2 runs of 2.

**Test.** `TestRenewedPeerStaysOffALinkThatOnlySends` failed 5 times of 5 before.
