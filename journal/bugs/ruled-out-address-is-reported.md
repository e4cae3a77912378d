# A request to open a NAT reported an address that was ruled out

**Found by** a tester, which is a model: `t-core-ruled-out-address-is-reported`. Promise D8. It came with [the fix for a Nebula in a NAT](nebula-in-a-nat-has-one-path.md), and 0.2.0 does not have it.

**How it shows.** While a sheltered Nebula is silent, the lighthouse holds an address that `lighthouse.local_allow_list` rules out, for about 60 ms in every 3 s. It did so in three runs of three.

**Cause,** by reading. `addressSeenBy` takes the tunnel's own source address, and `UpdateWith` applies no allow list.

**Fix** (`mesh/nebula_nat.go`). One of our interfaces' addresses is named only if it is advertised, and that of our NAT only if the list allows it.
A first version let through any address that a lighthouse had seen, which with no NAT is the ruled-out one.

**Cost.** A host that advertises no address which the Nebula reaches cannot have it open its NAT.

**Test.** `TestRequestToOpenANATReportsNoAddressThatIsRuledOut`.
