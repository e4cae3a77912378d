# A call soon after our start lost a round trip to Nebula 1.6.1

**Found by** the `vrelay` tester, a model. Script: `vrelay-wrong-guess-loses-to-161`. Promises N1, C4. It is a regression: b7a7fb0 loses nothing.

**How it showed.** Within 6 s of our start, a 1.6.1 peer with the lower address ended its stream while ours went on. At 40 ms each way, 0.1 s of ours was lost. There was no fault.

**Cause.** We take that for [a return to a lost tunnel](nebula-returns-to-a-lost-tunnel.md), and make a new one. 1.6.1 never returns, and drops its old tunnel as soon as it answers.

**Tried.** A drain from the call until the new tunnel. It lost as much, since what a drain holds is already sealed for the old tunnel. The data would have to wait unsealed.

**Not chosen.** Making no guess for a Nebula that may be so old. We cannot tell it from 1.9.5, which would again lose up to 5 s after our crash.

Holding data unsealed was worked through too. It would stall every Nebula up to 1.9, and then send it a round trip's data at once.

**First fix.** For such a peer the guess needed a sign that we had crashed: a dead daemon's control socket, or a device that systemd had kept. After a real crash a wrong guess still cost the round trip.

**Fix.** The guess and both signs are deleted. The lost tunnel is ended by [a close that was saved for it](../confirmed-closes.md).

**Tests.** `TestOldNebulaLosesNothingWhenItsStreamEndsSoonAfterOurStart` and `TestOldNebulaLosesNothingWhenItsStreamEndsSoonAfterOurCrash`, in `e2e`.
