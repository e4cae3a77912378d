# Each refused packet of a demoted peer asked the kernel

**Found by** a model that [audited a change to the tests](../checks/test-audit.md). It came with [asking who opened a connection](demoted-peer-keeps-flows.md), and was never released.

**How it showed.** On a connection that was first seen midway, each packet of a peer that had lost its rule cost two netlink calls under a lock of the flow table, until our side spoke. The verdicts were right.

**Cause.** The answer was stored only with a packet that passed.

**Fix.** It is stored at once.

**Test.** `TestADemotedPeerThatSpeaksFirstLosesAnInheritedConnection`, in `internal/firewall`.
