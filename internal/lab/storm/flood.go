package storm

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// The parts of a message 1 that junk changes.
const (
	headerLen = 16
	keyLen    = 32
	// signatureBack is the distance from the end to well inside the certificate's signature.
	signatureBack = 48
)

// flood sends junk handshakes from hosts of the lab that run no daemon.
type flood struct {
	sockets []*net.UDPConn
	rate    int
	hello   []byte // a real message 1
}

// newFlood records a message 1 from a certified host, which then leaves.
func newFlood(ctx context.Context, l *lab.Lab, o Options) (*flood, error) {
	f := &flood{rate: o.FloodRate}
	for i := range o.FloodSources {
		h, err := l.AddHost(lab.HostOptions{})
		if err != nil {
			return nil, err
		}
		if i == 0 {
			if f.hello, err = recordHello(ctx, h, l.Hosts[0], cmp.Or(o.Laneway, o.Nebula)); err != nil {
				return nil, err
			}
		}
		socket, err := h.ListenUDP(0)
		if err != nil {
			return nil, err
		}
		f.sockets = append(f.sockets, socket)
	}
	return f, nil
}

// recordHello has h call a lighthouse that cannot hear it.
func recordHello(ctx context.Context, h, unreached *lab.Host, binary string) ([]byte, error) {
	capture, err := h.Capture()
	if err != nil {
		return nil, err
	}
	defer capture.Stop()
	closedPort := map[string][]string{unreached.Overlay.String(): {unreached.Underlay().String() + ":9"}}
	d, err := h.Start(lab.DaemonOptions{Binary: binary, Lighthouses: []*lab.Host{unreached}, Settings: lab.Small().With(lab.Settings{"static_host_map": closedPort})})
	if err != nil {
		return nil, err
	}
	defer d.Kill()
	for start := time.Now(); time.Since(start) < patience && traffic.Sleep(ctx, poll); {
		for _, sent := range capture.Take() {
			if sent.Outgoing && len(sent.Payload) > headerLen+2*keyLen+signatureBack {
				return sent.Payload, nil
			}
		}
	}
	return nil, errors.New("saw no handshake to make junk from")
}

// junk returns three kinds in turn, none of which a cache can answer: a good
// certificate under a new ephemeral key, which costs the responder all its work;
// the same with a forged signature; and noise after a good header.
func (f *flood) junk(buf []byte, n int) []byte {
	buf = append(buf[:0], f.hello...)
	_, _ = crand.Read(buf[headerLen : headerLen+keyLen]) // never fails
	switch n % 3 {
	case 1:
		_, _ = crand.Read(buf[len(buf)-signatureBack:][:8])
	case 2:
		_, _ = crand.Read(buf[headerLen:])
	}
	return buf
}

func (f *flood) close() {
	for _, socket := range f.sockets {
		_ = socket.Close() // nothing is buffered
	}
}

// start floods a host until stop, which returns how many datagrams were sent.
func (f *flood) start(ctx context.Context, target *lab.Host) (stop func() int) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	sent := 0
	if len(f.sockets) > 0 {
		wg.Go(func() {
			buf := make([]byte, len(f.hello))
			for n, start := 0, time.Now(); traffic.Sleep(ctx, time.Millisecond); {
				for due := int(time.Since(start).Seconds() * float64(f.rate)); n < due && ctx.Err() == nil; n++ {
					socket := f.sockets[rand.IntN(len(f.sockets))]
					if _, err := socket.WriteToUDPAddrPort(f.junk(buf, n), target.Endpoint()); err == nil {
						sent++
					}
				}
			}
		})
	}
	return func() int { cancel(); wg.Wait(); return sent }
}
