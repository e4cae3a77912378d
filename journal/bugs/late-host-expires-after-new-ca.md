# A new CA gave a host that was enrolled late only days to live

**Found by** the `operator2` tester, a model. Script: `operator2-late-host-expires-after-new-ca`.

**How it showed.** A host was enrolled 7 days before its CA ended. The change of CA exited 0, and left it 7 days under a CA of 365.

**Cause.** `cert renew` keeps a certificate's length, and took the time that its CA had left for a length that someone had chosen.

**Fix.** A certificate that ends with its CA gets the length of its key's last one from that CA that ended sooner, or else that CA's own length.
Ending them all with the new CA would have turned a daily certificate, cut short on the last day, into one for a year.

**Test.** `TestANewCAGivesTheLengthThatWasChosen`.
