# A host that lost `fleet.yml` trusted a dropped CA again

**Found by** a tester, a model. Script: `t-operator-lost-fleet-yml-trusts-a-dropped-ca`.

**How it showed.** That CA's hosts got in.

**Cause.** Such a host kept the stored policy's revocations, but took its CAs from its own files alone.

**Fix.** It leaves out those that the stored policy has retired or dropped.

**Test.** `TestAHostThatLosesItsFleetFileTrustsNoCAThatTheFleetHasEnded`.
