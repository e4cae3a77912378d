# A short outage made a light tunnel with Nebula pass for a busy one

**Found by** a model, in tracing why `TestOverflowingNebulaHubIsSentLittleMoreThanItsData` failed on 4 seeds of 16. Promise C8.

**How it showed.** The hub heard 12,528 to 12,679 probes, and the limit is 12,500. In the three seeds that were traced, one or two of the 200 callers searched as widely as a busy tunnel does. Each sent some 400 probes more.

**Cause.** Gaps in Nebula's counter count as its data, except during a search and after a move, when they may be lost replies. But a gap shows only when something arrives.
If that is a reply on the path in use, it also ends the search, with no move. 21 lost replies then read as 44 datagrams a second, on a tunnel that carried 10, and that peak lasts for minutes.

**Fix.** Gaps do not count toward the rate from a silence until the first reading that has data after it. The 16 seeds now have 11,392 to 12,429 probes, and 48 of 48 pass. The test is unchanged.

**Wrong guess.** That those callers were still off the listen port, and probing for their return.

**Left.** The worst seed is within 1% of the limit, so a change that only shifts the random numbers can still fail the test.

**Test.** `TestLightTunnelSearchesAsSparinglyAfterAnOutage`, in `internal/compat`. Without the fix a search sent 30 probes, not 7.
