# A host that was enrolled during a change of CA was cut off

**Found by** the `ops3` tester, a model: `ops3-host-enrolled-during-new-ca-is-cut-off`.

**How it showed.** The host worked until the last step dropped the old CA. Then it reached nobody, and `update` and every renewal failed.

**Cause.** It was signed by the old CA after the script had renewed the others.

**Fix.** The script checks every live host's certificate, and swaps the CA, under the lock that `init` takes. If one is left over it stops, and another run renews that host.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAStopsForEachHostThatItCannotReach` holds the lesson.
