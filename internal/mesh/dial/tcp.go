package dial

import (
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/underlay"
)

// tcpAttempt is the first that goes by TCP too, at about 300 ms. If UDP was only slow, roaming soon brings the tunnel back to it.
const tcpAttempt = 3

// sendByTCP is the part of spread for a host that takes connections, or has made one. current may be nil.
func (d *Dialer) sendByTCP(dl *Dial, current *hostmap.Tunnel, now mono.Time) {
	overdue := dl.attempts >= tcpAttempt || dl.purpose == ForSilence || dl.retry.again
	heardByUDP := dl.retry.queued || current != nil && !current.Fixed() && dl.purpose == ForRenewal
	switch {
	case current != nil && current.Path().OverTCP():
		d.send(dl, current.Path(), now)
	case d.Self.Config.Relay.TCPRemotes[dl.addr] != nil && overdue && !heardByUDP:
		d.send(dl, underlay.DialTCP(dl.addr), now)
	}
}
