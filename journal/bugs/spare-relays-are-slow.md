# A pair was slow to reach its other relay, or another path to one

**Found by** the `nat` tester, a model. Promise 4. Each cause was as the report had read it.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `nat-returned-relay-is-no-spare` | One relay died just after the other's reboot. Streams stopped for 6 s | A host redials a missing relay only every 2 minutes, and waited for the relay's own call, which its NAT keeps out | Behind a NAT that changes ports, it dials a relay of its own as soon as that seeks it |
| `nat-sheltered-server-leaves-dead-relay-slowly` | 36 streams left a dead or drained relay eight at a time, in up to 3.6 s | Only a peer that listed two relays, on a dead hop, was dialled beyond the first eight | Any unreachable peer with another relay is |
| `nat-callee-stays-on-the-far-relay` | Only the caller moved to the nearer relay | Races too used only the relays that the peer lists | Dials, races and that rule share `RelaysTo` |
| `nat-sought-host-ignores-nebula-relay` | A Nebula relay's path to an idle callee died. The caller waited 6 to 8 s | Word of a caller went only to the lanes | The tunnel to a Nebula relay is checked if it stays silent |

**Not chosen.** Dialling a relay at once from any NAT. Where its own call gets in, a Nebula would finish both, and lose data as it changes tunnels.

**A wrong first test** kept the relay away for 100 s, and passed with no fix, as a redial happened to be due.

**Cost.** When a relay fails, all its pairs redial together. Each notice of an idle peer can cost a Nebula relay one probe and one test.

**What is left.** Only a Laneway in `static_host_map` tells a host what its NAT is. With none, it waits for the returned relay as before.

**Tests.** `TestRelayThatHasJustReturnedIsASpare`, `TestShelteredServerLeavesARelayWithAllItsCallers`, `TestCalleeTooMovesToTheNearerOfItsRelays`, `TestSoughtHostTestsItsPathFromANebulaRelay`.
