# Partly open: a call soon after our start loses a round trip to Nebula 1.6.1

**Found by** the `vrelay` tester, a model. Script: `vrelay-wrong-guess-loses-to-161`. Promises N1, C4. It is a regression: b7a7fb0 loses nothing.

**How it showed.** Within 6 s of our start, a 1.6.1 peer with the lower address ended its stream while ours went on. At 40 ms each way, 0.1 s of ours was lost. There was no fault.

**Cause.** We take that for [a return to a lost tunnel](nebula-returns-to-a-lost-tunnel.md), and make a new one. 1.6.1 never returns, and drops its old tunnel as soon as it answers.

**Tried.** A drain from the call until the new tunnel. It lost as much, since what a drain holds is already sealed for the old tunnel. The data would have to wait unsealed.

**Not chosen.** Making no guess for a Nebula that may be so old. We cannot tell it from 1.9.5, which would again lose up to 5 s after our crash.

Holding data unsealed was worked through too. It would stall every Nebula up to 1.9, and then send it a round trip's data at once.

**Fix.** For such a peer the guess needs a sign that we crashed: a dead daemon's control socket, or a device that systemd has kept. So a first start, a restart and an upgrade make none.

**Cost.** After a crash that leaves neither sign, as in a new container, a Nebula of 1.9 or older can again use the lost tunnel for 5 s. After one that does, a wrong guess still costs 1.6.1 its round trip.

**Test.** `TestOldNebulaLosesNothingWhenItsStreamEndsSoonAfterOurStart`, in `e2e`. `TestOldNebulaLosesNothingWhenItsStreamEndsSoonAfterOurCrash` is an expected failure.
