# Calling an absent host cost the Nebula at its old address 15% (in part open)

**Found by** the `peers2` tester, a model: `peers2-wrong-host-disturbs-live-pair`. b7a7fb0 has it too.

**How it showed.** A crashed host's underlay address had gone to a Nebula with which we had a tunnel. Each call to the first, one every 5 s, lost up to a second of what the second sent.

**Cause.** Nebula takes up a tunnel as it answers. We closed that one, and its data back on the old tunnel passed for stragglers.

**Fix.** If both certificates and the path are those of the live tunnel, the new one is kept as a renewal. The script lost 3,022 of 20,000, and now none with 1.9.5, 1.10.3 and 1.11.1.

**A first fix** compared only the peer's address. Each call then put a tunnel back on a bad path that it had left, and lost a quarter of our data (`vsteady-wrong-host-returns-to-bad-path`, by a tester that is a model).
It also kept an idle tunnel from `tunnels.drop_inactive`, so only one in use is renewed.
A new tunnel now [keeps off a narrow or lossy path](renewal-returns-to-a-bad-path.md), so it is kept there too, and that script loses nothing.

**Rejected.** Keeping the address barred, or not calling one at which another peer is heard, could keep a host that has come back unreachable.

**Still open.** 1.6.1 drops its old tunnel as it answers, so each call loses a round trip of our data: 10 of 4,000, where it was 327. The tunnel is still closed
if the call has another path or version of certificate, or if it would replace a relay's hop, whose renewal loses packets too. One Nebula that calls another so loses a round trip, once.

**Test.** `TestCallToAnAbsentHostCostsTheNebulaAtItsAddressNothing`, in `e2e`. With 1.6.1 it is an expected failure, as are the three cases of `TestCallToAnAbsentHostCostsNothingWhereItsTunnelIsClosed`.
`TestCallToAnAbsentHostLeavesANebulaOffItsBadPath`, in `internal/sim`, fails with the first fix.
