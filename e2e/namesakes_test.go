package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"

	"laneway/internal/lab"
)

func TestANameLeadsToItsHostThatIsRunning(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	lighthouse := s.addLighthouse(ours, lab.DaemonOptions{Settings: lab.Settings{"lighthouse.serve_dns": true, "timers.connection_alive_interval": 1}})
	leadsTo := func(want node) error {
		var reply *dns.Msg
		eventually(t, patience, func() error { // a lighthouse that has just started may not be listening yet
			return lighthouse.Host.Do(func() (err error) {
				reply, err = dns.Exchange(new(dns.Msg).SetQuestion("db.", dns.TypeA), "127.0.0.1:53")
				return err
			})
		})
		if len(reply.Answer) != 1 || dns.Field(reply.Answer[0], 1) != want.Host.Overlay.String() {
			return fmt.Errorf("db is %v, and not %s", reply.Answer, want.Host.Name)
		}
		return nil
	}
	add := func(name string) node {
		n := s.add(name, ours, lab.DaemonOptions{Cert: lab.CertOptions{Name: "db"}})
		eventually(t, patience, func() error { return leadsTo(n) })
		return n
	}
	standby, primary := add("standby"), add("primary")

	primary.Kill()
	eventually(t, time.Minute, func() error { return leadsTo(standby) }) // its tunnel can last for five
	lighthouse.upgrade()
	check(t, leadsTo(standby))

	check(t, standby.Pause()) // so that it does not call again
	check(t, lighthouse.Stop())
	check(t, lighthouse.Start())
	check(t, leadsTo(standby))
	check(t, standby.Resume())
}
