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
	go direct(lighthouse, r.serve().policy().Directions)
	if pc.renewAtStart(); pc.cert().Expired(time.Now()) {
		t.Error("it has not been renewed")
	}
}

// direct answers the queries at a lighthouse's socket, until that is closed.
func direct(lighthouse net.PacketConn, directions []byte) {
	for query := make([]byte, 2*wire.MaxDirections); ; {
		n, from, err := lighthouse.ReadFrom(query)
		if err != nil {
			return
		}
		if len(wire.ParseDirectionsQuery(query[:n])) > 0 {
			_, _ = lighthouse.WriteTo(wire.DirectionsAnswer(directions), from) // the test fails without it
		}
	}
}

func TestAHostThatMissedALighthousesPromotionStillAdmitsIt(t *testing.T) {
	t.Parallel()
	missPromotion(t, func(r *rig, _ *host) { r.stop() })
}

func TestAHostAsksForDirectionsWhileTheAuthorityCanGiveNoPolicy(t *testing.T) {
	t.Parallel()
	missPromotion(t, func(r *rig, north *host) {
		north.stop()
		r.stop()
		r.serve() // which waits for north
	})
}

func missPromotion(t *testing.T, fault func(r *rig, north *host)) {
	socket, err := net.ListenPacket("udp", ownLoopback())
	check(t, err)
	defer socket.Close()
	r := newRig(t).serve()
	north, web := r.lighthouse(), r.add("web").start()
	r.run("policy", "--force", r.rules("192.0.2.1:4242", socket.LocalAddr().String()))
	r.run("groups", "north", "admin")
	demoted := north.cert()
	r.run("groups", "north", "infra")
	web.await("refusing the first certificate", func() bool { return !web.admits(demoted) })
	web.stop()
	r.run("groups", "north", "infra,dns")
	north.await("promoted", func() bool { return len(north.cert().Groups()) == 2 })
	go direct(socket, r.policy().DirectionsAt(addrOf(north.cert())))
	fault(r, north)
	web.launch()
	web.await("admitting the lighthouse", func() bool { return web.admits(north.cert()) })
	if web.admits(demoted) {
		t.Error("its first certificate is admitted")
	}
}
