# A peer's new name froze open connections

**Found by** the `guards` tester, a model. Script: `guards-renamed-peer-loses-flows`. Promises O13 and N11.

**How it showed.** Host 1 read a feed from host 2, which reloaded a certificate with the same key, address and groups but another name. The feed stopped for good.
The reader had nothing to send, so nothing opened the flow again. Two Nebulas carried on.

**Cause.** A flow's key ends in a digest of the peer's name and first address, so that the next holder of an address does not inherit its flows.

**Fix.** When a tunnel with another name but the same key is accepted, the old name's flows are copied to the new. The rules still judge each under the new certificate.
That waits for the peer's first sealed packet, so that a replayed handshake cannot cause a walk of the table. The few replies that come before the copy are dropped.
At first they were rejected like any other, which reset 1 to 6 of 8 busy connections (`verify6-rename-resets-connections`, by the `verify6` tester, a model). A tunnel that
is to replace another sends no reject until it is primary: `TestATunnelThatIsYetToReplaceAnotherResetsNothing`.

**The first fix was wrong.** It let a new tunnel keep the old name's word, and handed that over in an upgrade. The alias lived only as long as some tunnel did, so the peer's
next restart, however much later, froze every connection opened since (`verify1-renamed-peer-loses-later-flows`, by the `verify1` tester, a model).

**Rejected.** The tester's idea, to key by address alone: keys are handed over as they are, so the upgrade that installed it would lose every flow,
and a new host at that address would get the old one's. Keying by public key would lose flows at a renewal with a new key.

**A restart under a new name** left no old tunnel to compare with. The firewall now remembers a peer that has lost its last tunnel, for as long as a flow can last, and compares with that.
At first an upgrade between the peer's stop and its start lost that memory. It is now handed over, which also keeps a connection with [a gateway that is restarting](late-gateway-takes-its-flows-back.md).

**Tests.** `TestFlowsOutliveAPeersNewName` and `TestFlowsOutliveAPeersRestart`, end to end, and `TestOnlyTheSameKeyTakesADepartedPeersFlows` and `TestARenamedPeerKeepsItsFlowsAcrossAnUpgrade`.
