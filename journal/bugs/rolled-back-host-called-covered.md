# A host that had gone back to Nebula was called covered

**Found by** a tester, a model. Script: `admin-rolled-back-host-called-covered`.

**How it showed.** `revoke` said that it "will get it". It never did. By reading, the same held for a host that had joined and not been reloaded.

**Cause.** Any member that was not connected was taken to be switched off.

**Fix.** A member that is not connected is named as not covered if it has been exported since it joined, or was adopted and has never reported.

**Tried or considered.** Clearing the mark at the host's next report fails, since the manual exports first, while the daemon still reports. Ending the membership would stop the renewals of a host that was exported as a precaution. The mark waits for no lighthouse, or a fleet whose daemons were all down could not be rolled back.

**Cost.** A host that was exported as a precaution is also named while it is off.

**Test.** `TestNoHostIsCalledCoveredThatMayRunWithoutTheFleet`.
