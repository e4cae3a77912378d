package packaging

import "testing"

func TestUnitServesCtlAndLeavesNebulasFiles(t *testing.T) {
	t.Parallel()
	_, beta := bootPair(t)
	for _, step := range []string{"laneway upgrade", "systemctl reload laneway"} {
		beta.run(step)
		eventually(t, func() error {
			_, err := beta.try(`laneway ctl list-hostmap -json | grep '"name":"alpha"'`)
			return err
		})
	}
	// Nebula refuses a directory that another user owns, so root must have it back.
	beta.run("systemctl stop laneway && test -O /run/nebula -a ! -e /run/nebula/ctl.sock && touch /run/nebula/ctl.sock")
	beta.run(`systemctl start laneway && systemctl stop laneway && test -O /run/nebula -a -O /run/nebula/ctl.sock`)
}
