# Calling an absent host cost the Nebula at its old address 15%

**Found by** the `peers2` tester, a model: `peers2-wrong-host-disturbs-live-pair`. b7a7fb0 has it too.

**How it showed.** A crashed host's underlay address had gone to a Nebula with which we had a tunnel. Each call to the first, one every 5 s, lost up to a second of what the second sent.

**Cause.** Nebula takes up a tunnel as it answers. We closed that one, and its data back on the old tunnel passed for stragglers.

**Fix.** If both certificates and the path are those of the live tunnel, the new one is kept as a renewal. The script lost 3,022 of 20,000, and now none with 1.9.5, 1.10.3 and 1.11.1.

**A first fix** compared only the peer's address. Each call then put a tunnel back on a bad path that it had left, and lost a quarter of our data (`vsteady-wrong-host-returns-to-bad-path`, by a tester that is a model).
It also kept an idle tunnel from `tunnels.drop_inactive`, so only one in use is renewed.
A new tunnel now [keeps off a narrow or lossy path](renewal-returns-to-a-bad-path.md), so it is kept there too, and that script loses nothing.

**That left four cases.** 1.6.1 drops its old tunnel as it answers, so each call lost a round trip of our data: 10 of 4,000. And the new tunnel was still closed
if the call had another path or version of certificate, or would replace a relay's hop. [The gate](../gate.md) can save only our own data, and not what Nebula sends on a tunnel that we close.

**Second fix.** Message 1 is not sent to the address and port of another Nebula that carries data and was heard in the last 2 s. The handshake's error names that peer. All four cases lose nothing in 6.5 s of calling.

This had been rejected, as it could keep a host that has come back unreachable. But such a call would be answered by the wrong host anyway, and a Nebula that has lost the address is no longer heard.
So the cost is 2 s at most. The first fix stays, for a Nebula that is paused or seldom sends.

**Tests.** `TestCallToAnAbsentHostCostsTheNebulaAtItsAddressNothing` and `TestCallToAnAbsentHostCostsNothingWhereItsTunnelIsClosed`, in `e2e`. They waited for the wrong host's answer, and now wait for the time-out that names it.
In `internal/sim`: `TestCallToAnAbsentHostLeavesANebulaOffItsBadPath` and `TestHostThatTakesABusyNebulasAddressIsReached`.
