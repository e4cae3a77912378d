package sim_test

import (
	"testing"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// A new tunnel takes the old one's path, which stalls with the old one's last data on it.
func TestNebulaRefusesAReplacedTunnelsStragglersWhenTheNewOneFailsOver(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(10 * ms)
		s.talk(a, b)
		old := a.Peer(b).RemoteIndex
		const window = 8192
		var straggler, reached uint64
		calling, moved := false, false
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			switch {
			case moved || d.From.Addr() != a.Public:
			case h.Type == wire.TypeHandshake:
				calling = true
			case calling && d.From == a.Listen():
				if h.Type == wire.TypeData && h.Index == old {
					straggler = h.Counter
				}
				return false
			case calling && h.Index == old:
				reached = h.Counter
			case calling && h.Type == wire.TypeData:
				moved = true
			}
			return true
		}
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		s.run(10 * second)
		s.want(moved && straggler > 0, "nothing was overtaken")
		s.want(reached >= straggler+window, "the new tunnel's data found the old one's window at %d, which admits %d", reached, straggler)
	})
}
