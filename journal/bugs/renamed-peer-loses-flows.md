# A peer's new name froze open connections

**Found by** the `guards` tester, a model. Script: `guards-renamed-peer-loses-flows`. Promises O13 and N11.

**How it showed.** Host 1 read a feed from host 2, which reloaded a certificate with the same key, address and groups but another name. The feed stopped for good.
The reader had nothing to send, so nothing opened the flow again. Two Nebulas carried on.

**Cause.** A flow's key ends in a digest of the peer's name and first address, so that the next holder of an address does not inherit its flows.

**Fix.** A new tunnel takes that word from the peer's present one, if the key or the name is the same. An upgrade hands the word over. The rules still judge each flow under the new certificate.

**Rejected.** The tester's idea, to key by address alone: keys are handed over as they are, so the upgrade that installed it would lose every flow,
and a new host at that address would get the old one's. Keying by public key would lose flows at a renewal with a new key.

**What is left.** A peer that stops cleanly, and so closes its tunnel, and then starts under a new name, is a new host to the firewall.

**Test.** `TestFlowsOutliveAPeersNewName`, end to end.
