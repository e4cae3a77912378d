# A host was cut off as it became a lighthouse, or stopped being one

**Found by** a tester, a model. Scripts: `policy-promoted-host-is-cut-off`, `policy-retired-lighthouse-is-stranded`.

**How it showed.** A host that the rules had named as a lighthouse got no new tunnel, either way, until its restart. The first machine, once taken out of the rules, could never again call a host.

**Cause.** The policy gave a host its lighthouses by the role that it should have, and the daemon keeps its role until a restart, or for good if its own file sets it. No host asked where a lighthouse was, and no lighthouse asked anything.

**Fix.** A promoted host keeps its lighthouses and relays until it runs as one. Members ask the other lighthouses about a lighthouse too. A lighthouse that the rules do not name also queries and reports as any host does.

**Tried or considered.** Letting the rules take the role away would end an adopted network's lighthouse that is not yet in them, and cut off the hosts that have not joined. Giving every lighthouse the others would have made each report a problem while another is down. A query about a lighthouse goes only over tunnels that are up, since it would otherwise start a call, which queries in turn.

**Cost.** One more query for each call to a lighthouse, in a fleet with several. A Nebula that has the new rules still cannot find a promoted host before its restart.

**Test.** `TestNoHostIsCutOffAsTheLighthouseChanges`.
