# The package overrode the path in an operator's copy of the unit

**Found by** the `ops2` tester, a model, under real systemd: `ops2-package-overrides-edited-unit`. It came with [the drop-in for hosts of 0.1.0](package-from-0.1.0.md), and no release has it.

**How it showed.** A host of 0.1.0 ran from `/etc/nebula/config.yml` by its own copy of the unit. After the package and a crash, the daemon never started.

**Cause.** A drop-in overrides such a copy too, and the package looked for a chosen path only in `/etc/default/laneway`.

**Fix.** It also looks in that copy and in the other drop-ins.

**Test.** `TestPackageKeepsThePathInTheOperatorsCopyOfTheUnit`, in `packaging`.
