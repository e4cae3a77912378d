# A restarted Nebula's new tunnel was put on a stale alias

**Found by** the `wlinks3` tester, a model: `wlinks3-restarted-nebula-gets-stale-alias`. It came with [passing the alias on](nebula-answers-from-a-deaf-address.md).

**How it showed.** An idle tunnel had left a Nebula's deaf first address. The Nebula crashed, and returned with that one mended and the second dead. Pings were lost for 1 s, or 1.8 s if it sent no recv_errors.

**Cause.** `firstPath` put the new tunnel on the old one's path unless that was known to be silent. Nothing is known of an idle path.

**Fix.** A tunnel that the peer began stays at the address that it called from. Our reply goes to the caller's address, so the tunnel is confirmed only if that address hears.
The script loses at most one ping, as its control does.

**Failed attempts.** Asking whether the old tunnel carried data. That passed once, and then lost 1.8 s again: most likely the answer to the first ping leaves on the old tunnel before the new one is confirmed.
Asking whether the old path was proved in the last second. The script passed, but the test failed 12 runs of 18.

**Seen, and not changed.** A Nebula that restarts while its first address is still deaf calls from there, and hears no reply. Release b7a7fb0 does the same.

**Test.** `TestARestartedNebulaIsAnsweredWhereItCalledFrom` (e2e).
