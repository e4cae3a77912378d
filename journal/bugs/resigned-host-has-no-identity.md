# A host that was given a group had no identity

**Found by** a tester, a model. Script: `v4-resigned-host-has-no-identity`.

**How it showed.** After `nebula-cert sign` with one more group, and a reload, the identity API answered 409 for 6 to 9 s.

**Cause.** Signing makes a new key, and [the check for a reused address](identity-of-a-reused-address.md) took another key with other groups for another host.

**Fix.** Of certificates with one name and CA, the API gives the one whose groups all the others have too. That grants no sender a group that it lacks.

**Not chosen.** To give the newest would lend the new group to whoever still has the old key. To give the common groups would need a certificate that nobody signed.

**Cost.** A new group shows only 5 s after the old tunnel has gone. A host that gets a new key, and both gains and loses a group or changes its CA, still gets 409 for that time.

**Test.** `TestAHostThatIsSignedAgainHasItsLesserIdentity`.
