# Two scripts misjudged which configuration the unit reads

**Found by** the `ops2` tester, a model, by reading. Each test below then showed its case.

**How it showed.** `block` exited 0 on a stopped host whose unit read one file, and so would never see the blocklist. And the package restarted a daemon that it should have handed over,
if `LANEWAY_CONFIG` had trailing space or came from another `EnvironmentFile`.

**Cause.** `block` checked only a running daemon. The package read `/etc/default/laneway` alone, and did not trim as systemd does.

**Fix.** On a stopped host, `update` and `block` fail if the unit's files name any path but `/etc/laneway`, in `ExecStart` or else in the last `LANEWAY_CONFIG`. The package asks systemd for the files to read.
The first fix looked only for a YAML file in `LANEWAY_CONFIG`, and so passed another directory (the `vguard3` and `ops4` testers, models: `ops4-stopped-host-reads-another-folder`).
`ops4` also showed that it left out the package's own unit, which in 0.1.0 names one file (`ops4-stopped-first-release-reads-one-file`), that both scripts missed a name with spaces round its `=`,
and that the package joined two files if the first had no final newline (`ops4-package-misreads-spaces`).
`update` now reads the unit, the operator's copy of it, its drop-ins and `/etc/default/laneway`. A stopped host that gets its path in some other way is not checked.

**Tests.** Tests of the scripts and `TestPackageUpgrade`, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARunningNetworkAdoptsAFleetBesideNebula` holds the lesson.
