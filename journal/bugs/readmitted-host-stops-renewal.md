# A host that was admitted again after a change of CA stopped Renewal

**Found by** the `ops3` tester, a model, by reading.

**How it showed.** A revoked host keeps its certificate through a change of CA. With its entries taken out, Renewal refused that file, and so renewed nobody. It named the file and `--old-ca`.

**Cause.** The manual's steps for admitting a host left out its renewal.

**Fix.** They now have it. Renewal itself still accepts no retired CA, whose key may be why it was retired.

**Test.** A test of the scripts, in `packaging`, runs the manual's command.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARefusedJoinSaysWhyAndChangesNothing` holds the lesson.
