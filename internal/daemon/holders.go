package daemon

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/handover"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

// askTime is how long a program has, after a packet arrives, to ask who sent it.
const askTime = 5 * time.Second

// lateSenders has the tunnels that have ended within askTime, with data just before, oldest first. It is for the control goroutine only.
type lateSenders []lateSender

type lateSender struct {
	cert  cert.Certificate
	addrs []netip.Addr
	ended mono.Time
}

func (l *lateSenders) add(last mesh.PeerStatus, now mono.Time) {
	if l.expire(now); last.Activity.RxPackets > 0 && now.Sub(last.Activity.DataHeard) < askTime {
		*l = append(*l, lateSender{last.Peer.Cert, last.Peer.Addrs, now})
	}
}

func (l *lateSenders) expire(now mono.Time) {
	for len(*l) > 0 && now.Sub((*l)[0].ended) >= askTime {
		(*l)[0], *l = lateSender{}, (*l)[1:]
	}
}

func (l *lateSenders) save(now mono.Time) (saved []handover.LateSender) {
	l.expire(now)
	for _, late := range *l {
		saved = append(saved, handover.LateSender{CertPEM: pki.EncodeCerts(late.cert), Addrs: late.addrs, Age: now.Sub(late.ended)})
	}
	return saved
}

func (l *lateSenders) inherit(saved []handover.LateSender, now mono.Time) {
	for _, late := range saved {
		if certs, err := pki.ParseCerts([]byte(late.CertPEM)); err == nil {
			*l = append(*l, lateSender{certs[0], late.Addrs, now.Add(-late.Age)})
		}
	}
}

func (h nebulaHost) Senders(ctx context.Context, addr netip.Addr) (all []cert.Certificate, err error) {
	p := h.parts
	err = p.control.call(ctx, func(now mono.Time) {
		for _, peer := range p.mesh.Senders(addr) {
			all = append(all, peer.Cert)
		}
		p.lateSenders.expire(now)
		for _, late := range p.lateSenders {
			if slices.Contains(late.addrs, addr) {
				all = append(all, late.cert)
			}
		}
	})
	return all, err
}
