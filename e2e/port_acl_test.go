package e2e

import (
	"testing"

	"laneway/internal/lab"
)

func TestTunnelLeavesItsBackupLinkWhereOnlyListenPortsPass(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink}.start(t)
	blockOtherSourcePorts(t, a.Host)
	blockOtherSourcePorts(t, b.Host)
	running := bothWays(a, b, pacedTCP)
	a.awaitShare(0, 0.01)
	check(t, a.Host.Links[0].Fail(lab.Silent))
	a.awaitShare(0.9, 1)
	check(t, a.Host.Links[0].Restore())
	a.awaitShare(0, 0.01)
	running.finish()
}
