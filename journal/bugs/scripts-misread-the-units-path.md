# Two scripts misjudged which configuration the unit reads

**Found by** the `ops2` tester, a model, by reading. Each test below then showed its case.

**How it showed.** `block` exited 0 on a stopped host whose unit read one file, and so would never see the blocklist. And the package restarted a daemon that it should have handed over,
if `LANEWAY_CONFIG` had trailing space or came from another `EnvironmentFile`.

**Cause.** `block` checked only a running daemon. The package read `/etc/default/laneway` alone, and did not trim as systemd does.

**Fix.** On a stopped host, `update` and `block` fail if the last `LANEWAY_CONFIG` in the unit's files names a YAML file. The package asks systemd for the files to read.
A stopped host that is started in some other way, such as by a path in `ExecStart`, is still not checked. No other fix was tried.

**Tests.** `TestBlockFailsOnAStoppedHostThatWillReadOneFile` and `TestPackageUpgrade`, in `packaging`.
