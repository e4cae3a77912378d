# Crossed handshakes of versions 1 and 2 stranded IPv6 packets

**Found by** the `peers2` tester, a model: `peers2-crossed-versions-strand-ipv6`. b7a7fb0 has it too.

**How it showed.** One host called an IPv4 address as the other called an IPv6 one. The second lost 232 datagrams, and a lone one waited until the next was sent.

**Cause.** Both keep the tunnel that the lower address began, whose version 1 certificates have no IPv6 address. The other dial ended with no tunnel for its packets.

**Fix.** That dial begins again, which takes a round trip and loses nothing. Letting the higher version win was rejected, as a released peer would judge otherwise.

**Test.** `TestCallForAnIPv6AddressOutlivesACrossingByVersionOne`, in `internal/sim`.
