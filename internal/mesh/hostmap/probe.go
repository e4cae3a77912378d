package hostmap

import (
	"encoding/binary"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// SendProbe sends what looks like a sealed message for a tunnel that the peer has lost. Of
// the types that may be long, lighthouse messages are the ones that no release acts on unread.
func (env Env) SendProbe(route plane.Path, index wire.Index, size int, now mono.Time) {
	datagram := wire.Header{Type: wire.TypeLighthouse, Index: index, Counter: wire.FirstCounter}.Append(make([]byte, 0, size+8))
	for len(datagram) < size {
		datagram = binary.BigEndian.AppendUint64(datagram, env.Rand.Uint64())
	}
	env.Plane.SendRaw(route, datagram[:size], now)
}
