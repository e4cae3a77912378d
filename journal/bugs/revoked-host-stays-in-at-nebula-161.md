# A revoked host stayed in at a Nebula 1.6.1

**Found by** the `ops3` tester, a model: `ops3-revoked-host-stays-in-at-nebula-161`.

**How it showed.** The Nebula got its blocklist and a SIGHUP, as `block` asked. 30 s later the revoked host still reached it through its old tunnel.

**Cause.** 1.6.1 closes such a tunnel only under `pki.disconnect_invalid`, which is off by default. By its source, 1.7.2 always does. So the script asked for too little.

**Fix.** It asks for a restart of a 1.6. As with the files, it cannot check that this was done.

**Rejected.** Sending a file that sets the key: 1.6.1 reads it only at the start. Having `init` write it: a later file could not turn it off, and most such hosts have a configuration of their own.

**Test.** None in the repository, as the step is the operator's. The tester's script passes with a restart in place of the SIGHUP.
