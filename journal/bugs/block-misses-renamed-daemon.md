# `block` did not reload a daemon whose file had another name

**Found by** the `ops4` tester, a model: `ops4-block-misses-renamed-daemon`.

**How it showed.** The daemon ran as `laneway-0.2.0-linux-amd64`. The revocation exited 0, and the revoked host stayed in.

**Cause.** `pidof laneway` found nothing, so the daemon counted as stopped.

**Fix.** It counts as stopped only if `laneway status` also finds none.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestJoinedHostsTalkAndARevocationReachesThemAll` holds the lesson.
