package fleetcmd

import (
	"net"
	"testing"
	"time"

	"laneway/internal/wire"
)

func TestAnExpiredHostFindsAnAuthorityThatHasMoved(t *testing.T) {
	t.Parallel()
	lighthouse, err := net.ListenPacket("udp", ownLoopback())
	check(t, err)
	defer lighthouse.Close()
	r := newRig(t).serve()
	r.run("policy", "--force", r.rules("192.0.2.1:4242", lighthouse.LocalAddr().String()))
	r.ahead.Store(int64(-2 * time.Minute))
	pc := r.add("pc", "--lifetime", "90s")
	r.stop()
	r.ahead.Store(0)
	r.listen = ownLoopback()
	answer := wire.DirectionsAnswer(r.serve().policy().Directions)
	go func() {
		query := make([]byte, 2*wire.MaxDirections)
		if n, from, _ := lighthouse.ReadFrom(query); len(wire.ParseDirectionsQuery(query[:n])) > 0 {
			_, _ = lighthouse.WriteTo(answer, from) // the renewal fails without it
		}
	}()
	if pc.renewAtStart(); pc.cert().Expired(time.Now()) {
		t.Error("it has not been renewed")
	}
}
