# A run of upgrades kept a new certificate out of the tunnels

**Found by** a tester, a model. Script: `admin-upgrades-put-off-renewal`.

**How it showed.** With an upgrade every 2 s during `rotate-ca`, tunnels kept the old certificate, and were closed as its CA was retired. So they would with `timers.connection_alive_interval` over 15.

**Cause.** Only a tunnel's periodic check renewed it, and each upgrade began that period afresh.

**Fix.** A successor renews such tunnels as it resumes, as it already did those to Nebulas. A reload brings their check to within 5 s.

**Tried or considered.** Having hosts report their old tunnels, so that `rotate-ca` need not wait a fixed 15 s, was not tried. A renewal that an outage holds up for longer still ends in a new tunnel.

**Test.** `TestNothingPutsOffTheUseOfANewCertificate`, in `internal/sim`.
