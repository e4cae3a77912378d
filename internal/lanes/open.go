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

// opener runs a tunnel's lane handshakes. Only the base tunnel's
// initiator starts them, one attempt at a time, in order of lane number.
type opener struct {
	*env
	summary *summary
	// step follows the end of each job.
	step func(mono.Time)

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

func (o *opener) params(attempt uint32) handshake.LaneParams {
	t := o.tunnel
	p := handshake.LaneParams{
		Cipher: o.host.Cipher, Secret: t.LanePSK(), Attempt: attempt,
		InitiatorIndex: t.LocalIndex(), ResponderIndex: t.RemoteIndex(),
	}
	if !t.Initiator() {
		p.InitiatorIndex, p.ResponderIndex = p.ResponderIndex, p.InitiatorIndex
	}
	return p
}

// draw returns n lane indexes, and randomness that a job may use on another goroutine.
func (o *opener) draw(n int) ([]wire.Index, io.Reader, error) {
	indexes := make([]wire.Index, n)
	for i := range indexes {
		indexes[i] = o.tunnel.LaneIndex(o.host.Rand.Uint32)
	}
	var seed [32]byte
	_, err := io.ReadFull(o.host.Entropy, seed[:])
	return indexes, rand.NewChaCha8(seed), err
}

// submit runs work off this goroutine, and then done, unless the tunnel or the attempt has ended.
func (o *opener) submit(cost int, work func() error, done func(error, mono.Time)) bool {
	attempt := o.attempt
	o.working = o.host.Submit(cost, func() func(mono.Time) {
		err := work()
		return func(now mono.Time) {
			o.working = false
			if err != nil {
				o.host.Log.Warn("lane handshake failed", "peer", o.name, "error", err)
			}
			if !o.removed && o.attempt == attempt {
				done(err, now)
			}
			o.step(now)
		}
	})
	return o.working
}

// lead is the initiator's part, and returns when it is next due.
func (o *opener) lead(now mono.Time) mono.Time {
	have, wanted := len(o.lanes)-1, o.greeting.wanted()
	if (wanted == 0 || have+len(o.started) > o.greeting.limit()) && o.closed < o.attempt {
		o.closeLanes(now)
		o.attempt++ // disowns a job that is out
		o.closed, have = o.attempt, 0
	}
	switch {
	case have >= wanted && o.sent == nil || o.working:
		return mono.Never
	case now < o.deferred && !o.demand.heavy:
		return o.deferred
	case now < o.retry.At:
	case o.sent != nil:
		o.retry.Fail(o.host.Rand, 2*o.openingTimeout(), maxRetry, now)
		o.retell(o.sent, o.retry.Tries, now)
	case o.request(have+1, min(batchLanes, wanted-have)):
		return mono.Never
	default:
		o.retry.Fail(o.host.Rand, o.pto(), maxRetry, now)
	}
	return o.retry.At
}

func (o *opener) request(first, n int) bool {
	indexes, random, err := o.draw(n)
	if err != nil {
		return false
	}
	o.attempt++
	params, msg := o.params(o.attempt), &wire.LaneHandshake{Step: wire.LaneRequest, Attempt: o.attempt}
	var all []started
	return o.submit(n, func() error {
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
			o.retry.Fail(o.host.Rand, o.pto(), maxRetry, now)
			return
		}
		o.sent, o.started, o.retry.At = msg, all, now
	})
}

func (o *opener) heardHandshake(msg *wire.LaneHandshake, from plane.Path, now mono.Time) {
	switch {
	case !o.tunnel.Initiator():
		if msg.Step == wire.LaneRequest {
			o.respond(msg, from, now)
		}
	case o.sent == nil || msg.Attempt != o.attempt || o.working:
	case msg.Step == wire.LaneLater:
		// The path works, and the peer replies unasked once it has come to the job.
		if o.retry.Tries = 0; !o.demand.heavy {
			o.retry.At = now.Add(path.Jitter(o.host.Rand, maxRetry))
		}
	case msg.Step == wire.LaneReply && len(msg.Messages) == len(o.started):
		o.complete(msg)
	}
}

func (o *opener) complete(msg *wire.LaneHandshake) {
	all := o.started
	var specs []plane.LaneSpec
	o.submit(len(all), func() error {
		for i, s := range all {
			result, err := s.Finish(msg.Messages[i])
			if err != nil {
				return err
			}
			specs = append(specs, specOf(result, s.index))
		}
		return nil
	}, func(err error, now mono.Time) {
		if o.sent, o.started = nil, nil; err != nil || !o.install(specs, now) {
			o.retry.Fail(o.host.Rand, o.pto(), maxRetry, now)
			return
		}
		o.opened, o.retry = o.attempt, path.Backoff{}
	})
}

func (o *opener) respond(msg *wire.LaneHandshake, from plane.Path, now mono.Time) {
	if msg.Attempt < o.attempt || msg.Attempt <= o.greeting.peer.Closed || len(msg.Messages) > wire.MaxLanes {
		return
	}
	if msg.Attempt == o.attempt && o.sent != nil {
		o.tell(o.sent, now, from)
		return
	}
	if o.working || !o.accept(msg, from) {
		o.tell(&wire.LaneHandshake{Step: wire.LaneLater, Attempt: msg.Attempt}, now, from)
	}
}

func (o *opener) accept(msg *wire.LaneHandshake, from plane.Path) bool {
	indexes, random, err := o.draw(len(msg.Messages))
	if err != nil {
		return false
	}
	o.attempt, o.sent = msg.Attempt, nil
	params, reply := o.params(msg.Attempt), &wire.LaneHandshake{Step: wire.LaneReply, Attempt: msg.Attempt}
	var specs []plane.LaneSpec
	return o.submit(2*len(indexes), func() error {
		for i, index := range indexes {
			result, b, err := handshake.AnswerLane(params, msg.Messages[i], index, random)
			if err != nil {
				return err
			}
			specs, reply.Messages = append(specs, specOf(result, index)), append(reply.Messages, b)
		}
		return nil
	}, func(err error, now mono.Time) {
		if err == nil && msg.Attempt > o.greeting.peer.Closed && o.install(specs, now) {
			o.sent = reply
			o.tell(reply, now, from)
		}
	})
}

func specOf(r handshake.LaneResult, index wire.Index) plane.LaneSpec {
	return plane.LaneSpec{Number: int(r.Lane), LocalIndex: index, RemoteIndex: r.PeerIndex, Send: r.Keys.Send, Recv: r.Keys.Recv}
}

// install opens lanes, each of which must follow or replace one that is there.
func (o *opener) install(specs []plane.LaneSpec, now mono.Time) bool {
	for _, spec := range specs {
		if spec.Number < 1 || spec.Number > min(len(o.lanes), o.host.Limit) {
			return false
		}
		if spec.Number == 1 && len(o.lanes) > 1 {
			o.closeLanes(now) // as the initiator has, though its Hello is yet to say so
		}
		opened, err := o.tunnel.OpenLane(spec)
		if err != nil {
			return false
		}
		l := &lane{Lane: opened, number: spec.Number, attempt: o.attempt, sampled: now}
		if spec.Number == len(o.lanes) {
			o.lanes = append(o.lanes, l)
		} else {
			o.release(o.lanes[spec.Number])
			o.lanes[spec.Number] = l
		}
		o.host.stats.Handshakes++
	}
	return true
}

// closeLanes leaves their receivers for the peer to hear of it, and for what it has sent until then.
func (o *opener) closeLanes(now mono.Time) {
	o.drained = now.Add(spareClose + o.pto())
	o.tunnel.CloseLanes()
	for _, l := range o.lanes[1:] {
		o.release(l)
	}
	o.lanes = []*lane{o.lanes[0]}
	o.fitDevice()
	o.forgetPaths()
	o.sent, o.started, o.retry = nil, nil, path.Backoff{}
}

// release frees the path of a lane that has ended.
func (o *opener) release(l *lane) {
	o.summary.closeAccount(l)
	if l.path != nil {
		l.path.Leave()
	}
}
