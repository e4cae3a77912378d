package packaging

import (
	"fmt"
	"testing"

	"laneway/internal/lab"
)

func TestDeviceKeptThroughACrashGoesIfNoneIsWanted(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 1})
	m := boot(t, l, l.Hosts[0])
	m.run(fmt.Sprintf("laneway init --dir /ca --lighthouse %s alpha", m.Underlay4()))
	m.write("/etc/laneway/config.yml", m.run("cat /ca/alpha.yml"))
	m.run("systemctl start laneway; test -e /sys/class/net/laneway0")
	m.write("/etc/laneway/more.yml", "tun: {disabled: true}")
	m.run("systemctl kill --signal KILL laneway")
	eventually(t, func() error {
		_, err := m.try("laneway status; test ! -e /sys/class/net/laneway0")
		return err
	})
}
