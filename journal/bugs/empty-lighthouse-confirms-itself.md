# A lighthouse with an empty disk confirmed itself

**Found by** a tester, a model, as a lead.

**How it showed.** The only lighthouse starts with no state directory while the authority is down. It has the policy that it joined under, and after 10 s it confirmed that to itself and to every host. Two such lighthouses confirmed each other.

**Cause.** Comparing all lighthouses is sound because one of them has stored each revocation. Nothing checked that any had stored anything.

**Fix.** A host that begins with no stored state is *blank* until the authority has answered or it is confirmed. The mark is in the state file, so a second restart does not clear it. A comparison counts only if some lighthouse in it is not blank.

**Cost.** A fleet whose lighthouses keep no state needs its authority after a power cut, or `fleet.admit_unconfirmed`.

**Limit.** A disk that has gone back to a snapshot looks like a sound one. That lighthouse is stale until a peer with the newer policy calls, as `SECURITY.md` says.

**Tests.** `TestLighthousesWithEmptyDisksNeedOneThatRemembers` and `TestAnEmptyDiskIsRememberedUntilTheHostHasCaughtUp`.
