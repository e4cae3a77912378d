# Partly open: a renewal that times out waits 30 s, and status denied the tunnel

**Found by** the `record2` tester, a model, in three chaos runs. `leads-renewal-times-out` repeats it. Promises O13, O29.

**How it showed.** After a cut had outlasted a renewal's handshake, the tunnel kept the old certificate for 28 s more. Meanwhile `status` said "Cannot make a tunnel to" a peer that answered pings.

**Cause.** Attempts were always 30 s apart, which suits a peer that refuses the certificate, but not a short fault. The `handshake` problem did not look at whether there was a tunnel.

**Fix.** `status` says "Cannot renew the tunnel to". It still warns, as the peer may be refusing the new certificate.

**Undone.** Gaps of 10, 20 and then 30 s mended the wait, but lost data, as the `vleads` tester, a model, showed. The second attempt tests the tunnel, so a 27 s outage ended that of an idle Nebula, which then lost up to 14 s (`vleads-renewal-in-outage-ends-tunnel`).
With 30 s it takes an outage of about 48 s. And each attempt whose replies alone are dropped costs about 8 s of Nebula's data, with either gap (`vleads-unanswered-renewal-loses`). Neither loss has a test of its own yet.
The same tester saw 2 datagrams dropped as `late` when a renewal lands on a path 20 ms shorter, which is not traced.

**A wrong start.** With every packet cut, the script often passed before the fix: a tunnel that is itself in doubt is called again at once. It now cuts only handshakes.

**Test.** `TestRenewalThatTimesOutIsSoonRepeated`, in `internal/sim`, is an expected failure. `TestRenewalThatIsNeverAnsweredBacksOff` holds the later rate. `internal/doctor` has a case for the words.
