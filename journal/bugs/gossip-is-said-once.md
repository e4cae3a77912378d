# One lost datagram kept a revocation from a host

**Found by** the `policy` tester, a model. Script: `policy-gossip-is-said-once`.

**How it showed.** A server that reached only a peer lost 2 s of packets as that peer got a revocation. A minute later it still served the revoked host.

**Cause.** A peer was told of a policy once, with no reply. Only lighthouses were asked again. A fetch that timed out, a full inbox and an upgrade ended the same way.

**Fix.** A host notes the serial that each peer last showed. In rounds over its live tunnels it asks each peer whose serial differs, either way, at gaps from 0.5 to 10 s. 0.2.0 answers such a question as it is.

**Wrong turns.** The first design was a list of retries, filled at each new policy and emptied as tunnels ended. Events can be dropped, so it could leak or miss a peer, and it knew nothing of inherited tunnels. It was not built.

**Cost.** Peers that agree send nothing. One that has not joined gets 12 small datagrams for each policy. A 0.2.0 peer still says its own news once.

**Tests.** `TestAPeerPassesAPolicyOnAfterAnyOutage` and `TestAPeerThatHasNotJoinedIsLeftAloneAndThenForgotten`.
