package upgrade

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sys/unix"

	"laneway/internal/handover"
)

// Predecessor is the new process's view of the old one.
type Predecessor struct {
	handover.Setup

	line   *line
	stream *handover.Stream
}

// Join reads what Start passed to this process. After an error, tell the Predecessor with Refuse.
func Join() (*Predecessor, error) {
	p := new(Predecessor)
	if kind, err := unix.GetsockoptInt(lineFD, unix.SOL_SOCKET, unix.SO_DOMAIN); err != nil || kind != unix.AF_UNIX {
		return p, errors.New("no daemon is handing over to this process: start it without -handover")
	}
	var err error
	if p.line, err = newLine(lineFD); err != nil {
		return p, err
	}
	p.stream = handover.NewStream(p.line)
	m, err := p.stream.Expect(handover.StepSetup)
	if err != nil {
		return p, err
	}
	p.Setup = *m.Setup
	d := p.Descriptors
	for _, fd := range slices.Concat(d.Sockets, d.Queues, []int{d.API, d.Restorer}) {
		if fd > lineFD {
			unix.CloseOnExec(fd)
		}
	}
	return p, nil
}

// TakeOver has the old process stop, and gives its state and peers to install, which must send
// nothing. If it returns nil, the sessions belong to this process.
func (p *Predecessor) TakeOver(release string, install func(*handover.State, iter.Seq[*handover.Peer]) error) error {
	m, err := p.answer(handover.Message{Step: handover.StepReady, Release: release, ReadsFleet: true})
	if err != nil {
		return err
	}
	attach(m.State, p.line.incoming)
	if err := p.stream.ReadPeers(m, func(peers iter.Seq[*handover.Peer]) error { return install(m.State, peers) }); err != nil {
		return err
	}
	_, err = p.answer(handover.Message{Step: handover.StepRestored})
	return err
}

// attach puts the descriptors that came with a state into it. The last are missing if there was no room for them.
func attach(state *handover.State, fds []int) {
	if len(fds) == 0 {
		state.DNS = nil
	} else if state.DNS != nil {
		state.DNS.FD, fds = fds[0], fds[1:]
	}
	state.SendSockets = state.SendSockets[:min(len(state.SendSockets), len(fds))]
	for i := range state.SendSockets {
		state.SendSockets[i].FD = fds[i]
	}
}

func (p *Predecessor) answer(m handover.Message) (next handover.Message, err error) {
	if err = p.stream.Send(m); err == nil {
		next, err = p.stream.Expect(m.Step + 1)
	}
	if err != nil {
		err = fmt.Errorf("the old process did not finish handing over: %w", err)
	}
	return next, err
}

// Carrying lets the old process exit. It may have died already.
func (p *Predecessor) Carrying() { p.end(handover.Message{Step: handover.StepCarrying}) }

// Refuse tells the old process why this one is exiting. After Carrying, or given nil, it does nothing.
func (p *Predecessor) Refuse(why error) {
	if why == nil {
		return
	}
	refusal, ok := errors.AsType[*handover.Refusal](why)
	if !ok {
		refusal = &handover.Refusal{Reason: why.Error()}
	}
	p.end(handover.Message{Refusal: refusal})
}

func (p *Predecessor) end(m handover.Message) {
	if p.line != nil {
		_ = p.stream.Send(m)
		_ = p.line.Close()
	}
}
