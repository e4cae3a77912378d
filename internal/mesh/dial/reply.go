package dial

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/handshake"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// maxReplies bounds the different messages 2 that wait for one dial.
	maxReplies = 8
	// longWait is what counts of a wait that has outlasted a dial.
	longWait = 5 * time.Second
)

// reply is a message 2 that has not been read yet.
type reply struct {
	from plane.Path
	// altPort says that a Laneway responder sent it from a pool port.
	altPort bool
	body    []byte
}

// HandleReply queues a message 2. One dial's replies are read one at a time, so
// copies and forgeries hold up nobody else.
func (d *Dialer) HandleReply(e plane.Event, now mono.Time) {
	dl := d.byIndex[e.Header.Index]
	switch {
	case dl == nil:
	case e.From.HasRemote() && !d.Self.Config.Lighthouse.RemoteAllow.Allow(dl.addr, e.From.Addr.Addr()):
		d.Out.Refuse(e.From, hostmap.ErrBarred, now)
	case slices.ContainsFunc(dl.replies, func(r reply) bool { return bytes.Equal(r.body, e.Body) }):
	case len(dl.replies) >= maxReplies:
		d.Out.Count.Shed++
	default:
		dl.replies = append(dl.replies, reply{e.From, e.Header.Reserved&wire.FlagAway != 0, e.Body})
		if len(dl.replies) == 1 {
			d.read(dl)
		}
	}
}

func (d *Dialer) read(dl *Dial) {
	host, attempt, r, wall := d.Self.Handshakes, dl.attempt, dl.replies[0], d.Self.Wall()
	d.gate.Reply(func() func(mono.Time) {
		res, err := host.Finish(attempt, r.body, wall)
		return func(now mono.Time) {
			if dl.attempt != attempt {
				return
			}
			if err == nil {
				err = d.complete(dl, res, r, now)
			}
			if err != nil {
				dl.lastErr = err
				d.Out.Refuse(r.from, err, now)
			}
			if dl.attempt == attempt {
				if dl.replies = dl.replies[1:]; len(dl.replies) > 0 {
					d.read(dl)
				}
			}
		}
	})
}

func (d *Dialer) complete(dl *Dial, res handshake.Result, r reply, now mono.Time) error {
	if err := d.Self.Identity.Recheck(res.Peer, d.Self.Wall()); err != nil {
		return err
	}
	path := r.from
	if path.Relay != nil && d.mesh.RelayTunnel(path) == nil {
		return hostmap.ErrWrongRelay
	}
	if r.altPort && res.Offer != nil {
		path.Addr = d.reachedAt(dl, res, path.Addr)
	}
	t, err := d.mesh.Install(res, path, now)
	if err != nil {
		return err
	}
	if !slices.Contains(res.Peer.Addrs, dl.addr) {
		d.settleWrongHost(t, now.Sub(dl.sent), now)
		d.restartWithout(dl, path, now)
		return fmt.Errorf("%q (%s) answered for %s", res.Peer.Name, res.Peer.Addrs[0], dl.addr)
	}
	d.Budget.Answered(0)
	d.Out.Count.Completed++
	d.Out.Count.HandshakeTime += now.Sub(dl.began)
	// After a retry we cannot tell which copy was answered, so this may be too short.
	t.RTT = now.Sub(dl.sent)
	t.Created = dl.began
	switch {
	case dl.retry.resumed:
		t.Retried = longWait
	case dl.retry.queued || dl.rounds > 0 && !t.Laneway() && dl.purpose != ForSilence: // Laneway says so if it is busy
		t.Retried = now.Sub(dl.began)
	}
	message := dl.attempt.Message
	d.end(dl)
	d.mesh.Accept(t, now)
	if !t.Primary() {
		d.Out.Test(t, now)
	} else if dl.retry.pooled && t.Quirks().AdvertisesHandshakeSource && !t.Fixed() && d.discovery.IsLighthouse(dl.addr) {
		d.sendLastCopy(t, message, now)
	}
	dl.release(t.Peer.Primary(), now)
	if !t.Primary() && d.Table.Primary(dl.addr) == nil { // it has lost a crossing to a certificate that lacks the address
		d.start(dl.addr, dl.purpose, dl.version, now)
	}
	return nil
}

// reachedAt returns where a dial has reached a peer that answers from a pool port, and so does not show which copy it got.
// A NAT may keep us out of the port that a lighthouse sees. So the old tunnel's port comes first, if it was dialled and the peer listens where it did.
func (d *Dialer) reachedAt(dl *Dial, res handshake.Result, pool netip.AddrPort) netip.AddrPort {
	sameHost := func(remote netip.AddrPort) bool { return remote.Addr() == pool.Addr() }
	if old := d.Table.Primary(dl.addr); dl.purpose != ForSilence && old != nil && !old.Fixed() && sameHost(old.Path().Addr) && old.Path().Addr != dl.wrong {
		was, known := d.mesh.ListenPort(old)
		if offer, err := wire.ParseOffer(res.Offer); err != nil || !known || offer.Port == was {
			return old.Path().Addr
		}
	}
	if i := slices.IndexFunc(dl.tried, sameHost); i >= 0 {
		return dl.tried[i]
	}
	return pool
}

// settleWrongHost takes a tunnel to another host than was dialled. Nebula has already left its old one for it,
// so if that is in use and this can stand in for it, it is kept as a renewal.
func (d *Dialer) settleWrongHost(t *hostmap.Tunnel, rtt time.Duration, now mono.Time) {
	old := t.Peer.Primary()
	alike := old != nil && old.Cert.Fingerprint == t.Cert.Fingerprint && old.Own.Fingerprint == t.Own.Fingerprint && old.Path() == t.Path()
	if !alike || !old.Flowing(path.MaxQueue, now) || !t.Quirks().SendsBeforeConfirm || t.Relayed() || d.mesh.HasEntries(old) { // a relay tunnel's renewal can lose packets
		d.mesh.Close(t, "wrong host", now)
		return
	}
	t.RTT = rtt
	d.mesh.Accept(t, now)
}

// restartWithout begins again with a new key, since another host has used this one.
func (d *Dialer) restartWithout(dl *Dial, wrong plane.Path, now mono.Time) {
	if !dl.wanted() {
		d.end(dl)
		return
	}
	if wrong.Relay == nil {
		dl.wrong = wrong.Addr
		d.discovery.Bar(now, dl.addr, wrong.Addr)
	}
	d.write(dl)
}
