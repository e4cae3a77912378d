# Open: a request to open a NAT reports an address that is ruled out

**Found by** a tester, which is a model: `t-core-ruled-out-address-is-reported`. Promise D8. It came with [the fix for a Nebula in a NAT](nebula-in-a-nat-has-one-path.md), and 0.2.0 does not have it.

**How it shows.** While a sheltered Nebula is silent, the lighthouse holds an address that `lighthouse.local_allow_list` rules out, for about 60 ms in every 3 s. It did so in three runs of three.

**Cause,** by reading. `addressSeenBy` takes the tunnel's own source address, and `UpdateWith` applies no allow list.

**Not tried,** for want of time: name a local address only if it is among those that are advertised.

**Test.** `TestRequestToOpenANATReportsNoAddressThatIsRuledOut` is an expected failure.
