# An export ignored the host's role and its own settings

**Found by** a tester, a model. Scripts: `admin-rollback-opens-refused-rules`, `admin-rolled-back-lighthouse-is-none`, `t3-export-drops-nebulas-other-ca`.

**How it showed.** After the manual's rollback, a host with `shared_rules: false` opened the shared ports, and a lighthouse was none, on a random port. An export also replaced a Nebula's own bundle of CAs, and cut its partner off.

**Cause.** The policy was applied to an empty configuration, and only part of the result was printed.

**Fix.** Members report the few settings on which the policy depends, at once after a reload, and the export is worked out from those. For other hosts they come from `--config`, which is remembered, or from the file that `init` wrote. While the fleet has only ever had one CA, the host must have it, so the file leaves `pki.ca` alone. Own rules with `ca_sha` get their copies for a new CA.

**Tried or considered.** Always writing the rules' port would move a lighthouse that is behind a port forward, and Nebula's merge has no way to give a default. A flag for each setting would have been six, and forgotten at the next export. Leaving the CA out altogether would break scripts that read it from the output, so it is printed under `x-ca`.

**Cost.** One flag, and a field in each report. A host that has neither joined nor been described still loses its other CAs once the fleet has a second. A member on 0.2.0 reports nothing, and gets a warning.

**Test.** `TestAHostThatIsRolledBackKeepsItsRoleAndItsOwnSettings`, `TestAnExportLeavesAHostItsOtherCAs`, and `TestALighthouseThatIsRolledBackIsStillOne` on each Nebula.
