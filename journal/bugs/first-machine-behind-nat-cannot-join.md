# The first machine could not join from behind a port forward

**Found by** a tester, a model. Script: `t3-first-machine-behind-nat-cannot-join`.

**How it showed.** The manual's `join` failed on the authority's own machine, where the router forwarded the port only from outside.

**Cause.** A host knew only the advertised addresses.

**Fix.** After those, every connection also tries loopback, on their ports and the default one. The authority's certificate lists what it advertises, and one on loopback counts only if it has an address that was sought.

**Tried or considered.** Doing so in `join` alone would leave the daemon, which is the first lighthouse, unable to connect. The pinned key alone is not enough: a backup that is tried out on a member's machine has it too, and would be followed.

**Cost.** A refused connection on loopback when no authority answers within 250 ms. An authority that listens on another port or on one address needs a second `--advertise`.

**Test.** `TestTheFirstMachineJoinsBehindAPortForward`.
