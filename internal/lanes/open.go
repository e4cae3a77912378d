package lanes

import (
	"io"
	"math/rand/v2"

	"laneway/internal/handshake"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// opener is the state of a tunnel's lane handshakes. Only the base tunnel's
// initiator starts them, one attempt at a time, in order of lane number.
type opener struct {
	attempt        uint32
	opened, closed uint32 // as in wire.Hello; the initiator's alone
	working        bool   // a job is out
	retry          path.Backoff
	// deferred is until when lanes that no flow waits for might hold up the bases of the peer's other callers.
	deferred mono.Time
	// drained is when the lanes that were last closed stop receiving.
	drained mono.Time
	// sent is the initiator's request while it is unanswered, or the responder's last reply.
	sent    *wire.LaneHandshake
	started []started
}

type started struct {
	*handshake.LaneAttempt
	index wire.Index
}

func (k *driver) params(attempt uint32) handshake.LaneParams {
	t := k.tunnel
	p := handshake.LaneParams{
		Cipher: k.host.Cipher, Secret: t.LanePSK(), Attempt: attempt,
		InitiatorIndex: t.LocalIndex(), ResponderIndex: t.RemoteIndex(),
	}
	if !t.Initiator() {
		p.InitiatorIndex, p.ResponderIndex = p.ResponderIndex, p.InitiatorIndex
	}
	return p
}

// draw returns n lane indexes, and randomness that a job may use on another goroutine.
func (k *driver) draw(n int) ([]wire.Index, io.Reader, error) {
	indexes := make([]wire.Index, n)
	for i := range indexes {
		indexes[i] = k.tunnel.LaneIndex(k.host.Rand.Uint32)
	}
	var seed [32]byte
	_, err := io.ReadFull(k.host.Entropy, seed[:])
	return indexes, rand.NewChaCha8(seed), err
}

// submit runs work off this goroutine, and then done, unless the tunnel or the attempt has ended.
func (k *driver) submit(cost int, work func() error, done func(error, mono.Time)) bool {
	o := &k.opener
	attempt := o.attempt
	o.working = k.host.Submit(cost, func() func(mono.Time) {
		err := work()
		return func(now mono.Time) {
			o.working = false
			if err != nil {
				k.host.Log.Warn("lane handshake failed", "peer", k.name, "error", err)
			}
			if !k.removed && o.attempt == attempt {
				done(err, now)
			}
			k.run(now)
		}
	})
	return o.working
}

// lead is the initiator's part, and returns when it is next due.
func (k *driver) lead(now mono.Time) mono.Time {
	o := &k.opener
	have, wanted := len(k.lanes)-1, k.greeting.wanted()
	if (wanted == 0 || have+len(o.started) > k.greeting.limit()) && o.closed < o.attempt {
		k.closeLanes(now)
		o.attempt++ // disowns a job that is out
		o.closed, have = o.attempt, 0
	}
	switch {
	case have >= wanted && o.sent == nil || o.working:
		return mono.Never
	case now < o.deferred && !k.demand.heavy:
		return o.deferred
	case now < o.retry.At:
	case o.sent != nil:
		o.retry.Fail(k.host.Rand, 2*k.openingTimeout(), maxRetry, now)
		k.retell(o.sent, o.retry.Tries, now)
	case k.request(have+1, min(batchLanes, wanted-have)):
		return mono.Never
	default:
		o.retry.Fail(k.host.Rand, k.pto(), maxRetry, now)
	}
	return o.retry.At
}

func (k *driver) request(first, n int) bool {
	o := &k.opener
	indexes, random, err := k.draw(n)
	if err != nil {
		return false
	}
	o.attempt++
	params, msg := k.params(o.attempt), &wire.LaneHandshake{Step: wire.LaneRequest, Attempt: o.attempt}
	var all []started
	return k.submit(n, func() error {
		for i, index := range indexes {
			attempt, b, err := handshake.StartLane(params, uint8(first+i), index, random)
			if err != nil {
				return err
			}
			all, msg.Messages = append(all, started{attempt, index}), append(msg.Messages, b)
		}
		return nil
	}, func(err error, now mono.Time) {
		if err != nil {
			o.retry.Fail(k.host.Rand, k.pto(), maxRetry, now)
			return
		}
		o.sent, o.started, o.retry.At = msg, all, now
	})
}

func (k *driver) heardHandshake(msg *wire.LaneHandshake, from plane.Path, now mono.Time) {
	o := &k.opener
	switch {
	case !k.tunnel.Initiator():
		if msg.Step == wire.LaneRequest {
			k.respond(msg, from, now)
		}
	case o.sent == nil || msg.Attempt != o.attempt || o.working:
	case msg.Step == wire.LaneLater:
		// The path works, and the peer replies unasked once it has come to the job.
		if o.retry.Tries = 0; !k.demand.heavy {
			o.retry.At = now.Add(path.Jitter(k.host.Rand, maxRetry))
		}
	case msg.Step == wire.LaneReply && len(msg.Messages) == len(o.started):
		k.complete(msg)
	}
}

func (k *driver) complete(msg *wire.LaneHandshake) {
	o := &k.opener
	all := o.started
	var specs []plane.LaneSpec
	k.submit(len(all), func() error {
		for i, s := range all {
			result, err := s.Finish(msg.Messages[i])
			if err != nil {
				return err
			}
			specs = append(specs, specOf(result, s.index))
		}
		return nil
	}, func(err error, now mono.Time) {
		if o.sent, o.started = nil, nil; err != nil || !k.install(specs, now) {
			o.retry.Fail(k.host.Rand, k.pto(), maxRetry, now)
			return
		}
		o.opened, o.retry = o.attempt, path.Backoff{}
	})
}

func (k *driver) respond(msg *wire.LaneHandshake, from plane.Path, now mono.Time) {
	o := &k.opener
	if msg.Attempt < o.attempt || msg.Attempt <= k.greeting.peer.Closed || len(msg.Messages) > wire.MaxLanes {
		return
	}
	if msg.Attempt == o.attempt && o.sent != nil {
		k.tell(o.sent, now, from)
		return
	}
	if o.working || !k.accept(msg, from) {
		k.tell(&wire.LaneHandshake{Step: wire.LaneLater, Attempt: msg.Attempt}, now, from)
	}
}

func (k *driver) accept(msg *wire.LaneHandshake, from plane.Path) bool {
	o := &k.opener
	indexes, random, err := k.draw(len(msg.Messages))
	if err != nil {
		return false
	}
	o.attempt, o.sent = msg.Attempt, nil
	params, reply := k.params(msg.Attempt), &wire.LaneHandshake{Step: wire.LaneReply, Attempt: msg.Attempt}
	var specs []plane.LaneSpec
	return k.submit(2*len(indexes), func() error {
		for i, index := range indexes {
			result, b, err := handshake.AnswerLane(params, msg.Messages[i], index, random)
			if err != nil {
				return err
			}
			specs, reply.Messages = append(specs, specOf(result, index)), append(reply.Messages, b)
		}
		return nil
	}, func(err error, now mono.Time) {
		if err == nil && msg.Attempt > k.greeting.peer.Closed && k.install(specs, now) {
			o.sent = reply
			k.tell(reply, now, from)
		}
	})
}

func specOf(r handshake.LaneResult, index wire.Index) plane.LaneSpec {
	return plane.LaneSpec{Number: int(r.Lane), LocalIndex: index, RemoteIndex: r.PeerIndex, Send: r.Keys.Send, Recv: r.Keys.Recv}
}

// install opens lanes, each of which must follow or replace one that is there.
func (k *driver) install(specs []plane.LaneSpec, now mono.Time) bool {
	o := &k.opener
	for _, spec := range specs {
		if spec.Number < 1 || spec.Number > min(len(k.lanes), k.host.Limit) {
			return false
		}
		if spec.Number == 1 && len(k.lanes) > 1 {
			k.closeLanes(now) // as the initiator has, though its Hello is yet to say so
		}
		opened, err := k.tunnel.OpenLane(spec)
		if err != nil {
			return false
		}
		l := &lane{Lane: opened, number: spec.Number, attempt: o.attempt, sampled: now}
		if spec.Number == len(k.lanes) {
			k.lanes = append(k.lanes, l)
		} else {
			k.release(k.lanes[spec.Number])
			k.lanes[spec.Number] = l
		}
		k.host.stats.Handshakes++
	}
	return true
}

// closeLanes leaves their receivers for the peer to hear of it, and for what it has sent until then.
func (k *driver) closeLanes(now mono.Time) {
	o := &k.opener
	o.drained = now.Add(spareClose + k.pto())
	k.tunnel.CloseLanes()
	for _, l := range k.lanes[1:] {
		k.release(l)
	}
	k.lanes = []*lane{k.lanes[0]}
	k.forgetPaths()
	o.sent, o.started, o.retry = nil, nil, path.Backoff{}
}

// release frees the path of a lane that has ended.
func (k *driver) release(l *lane) {
	k.closeAccount(l)
	if l.path != nil {
		l.path.Leave()
	}
}
