package e2e

import (
	"fmt"
	"testing"

	"laneway/internal/lab"
)

func TestStatusForgetsARouteThatIsBack(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, software(t, ours))
	a := n[0]
	set := func(state string) {
		_, err := a.Host.Run(t.Context(), "ip", "link", "set", a.status().Host.Device, state)
		check(t, err)
	}
	set("down")
	reply, err := a.API().Reload(t.Context())
	check(t, err)
	wantOutput(t, fmt.Sprint(reply.Warnings), "install route")
	set("up")
	eventually(t, patience, func() error {
		if left := a.status().Host.NotInForce; len(left) > 0 {
			return fmt.Errorf("the status still has %q", left)
		}
		return nil
	})
}
