# A flow whose lane had just moved lost its last packets to an upgrade

**Found by** the authors of the upgrade, who left it ([K6](../upgrade.md#left-as-it-is)). It had no script, and a test of the plane repeated it at once.

**How it showed.** A lane moves or is retired, and the host is upgraded before one of its flows sends again. That flow's next packets overtake those on the old leg, which are dropped as `late`: 10 of 10 in the test.
With `listen.dscp: inherit` every flow with a DSCP was in that position at every upgrade, since the legs of classes end there.

**Cause.** A flow moves, and sends its marker, only at its next packet. Only a lane's last leg is handed over, so the successor could not seal on the old one.

**Fix.** The old process makes those moves itself as it saves, and sends their markers. The legs of classes end with the usual wait, where they had none. Nothing is added to the format.

**A wrong first try** moved only flows that were off their lane's last leg. A last leg that is retired is handed over too, but without its wait.

**Cost.** Two datagrams in the pause for each such flow. This is the old process's work, so the upgrade from an older release lacks it.

**Tests.** `TestFlowThatHasNotYetFollowedItsLaneLosesNothingToAnUpgrade` and `TestFlowWithADSCPLosesNothingToAnUpgrade` in `internal/plane`.
