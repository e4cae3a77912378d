# A later file hid a new certificate, and `update` exited 0

**Found by** the `ops3` tester, a model: `ops3-later-file-hides-new-certificate`.

**How it showed.** A stopped host kept its configuration as `south.yml`, which merges after `renewed.yml`. A change of groups exited 0, and the host started with its old ones.

**Cause.** Only a running daemon was asked which certificate it had.

**Fix.** `-test` prints the certificates' fingerprints, and `update` looks for its own there. It does so after it has installed the lists. A stopped host with an earlier release is still not checked.

**Rejected.** Trying a broken `renewed.yml`, which must fail the test, works with any release. But it would refuse a host whose later file has the right certificate.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAHostThatLosesAGroupCannotGetItBack` holds the lesson.
