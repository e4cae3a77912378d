# A renewal that timed out waited 30 s, and status denied the tunnel

**Found by** the `record2` tester, a model, in three chaos runs. `leads-renewal-times-out` repeats it. Promises O13, O29.

**How it showed.** After a cut had outlasted a renewal's handshake, the tunnel kept the old certificate for 28 s more. Meanwhile `status` said "Cannot make a tunnel to" a peer that answered pings.

**Cause.** Attempts were always 30 s apart, which suits a peer that refuses the certificate, but not a short fault. The `handshake` problem did not look at whether there was a tunnel.

**Fix.** The gaps are 10, 20 and then 30 s, so the second attempt begins under 6 s after the first has failed. `status` says "Cannot renew the tunnel to". It still warns, as the peer may be refusing the new certificate.

**Cost.** An idle tunnel whose peer is unreachable at a renewal is tested, and so ends, 22 s sooner.

**A wrong start.** With every packet cut, the script often passed before the fix: a tunnel that is itself in doubt is called again at once. It now cuts only handshakes.

**Test.** `TestRenewalThatTimesOutIsSoonRepeated`, in `internal/sim`, took 28 s before. `TestRenewalThatIsNeverAnsweredBacksOff` holds the later rate. `internal/doctor` has a case for the words.
