package e2e

import (
	"fmt"
	"net"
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
		return lighthouse.Host.Do(func() error {
			conn, err := net.Dial("udp", "127.0.0.1:53")
			if err != nil {
				return err
			}
			defer conn.Close()
			reply, _, err := new(dns.Client).ExchangeWithConn(new(dns.Msg).SetQuestion("db.", dns.TypeA), &dns.Conn{Conn: conn})
			if err == nil && (len(reply.Answer) != 1 || dns.Field(reply.Answer[0], 1) != want.Host.Overlay.String()) {
				err = fmt.Errorf("db is %v, and not %s", reply.Answer, want.Host.Name)
			}
			return err
		})
	}
	add := func(name string) node {
		n := s.add(name, ours, lab.DaemonOptions{Cert: lab.CertOptions{Name: "db"}})
		eventually(t, patience, func() error { return leadsTo(n) })
		return n
	}
	standby, primary := add("standby"), add("primary")

	primary.Kill()
	eventually(t, time.Minute, func() error { return leadsTo(standby) }) // its tunnel lasts for five

	check(t, standby.Pause()) // so that it does not call again
	check(t, lighthouse.Stop())
	check(t, lighthouse.Start())
	lighthouse.status()
	check(t, leadsTo(standby))
	check(t, standby.Resume())
}
