package night

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"laneway/internal/lab/traffic"
)

// crew is this machine's connections to the others. All run the same steps, and meet between them in share.
// Machine 0 passes on what they say.
type crew struct {
	// control has machine 0 on any other, and on that one all the others in order.
	control []channel
	leads   bool
	// wires join each machine that has a trunk with each that has hosts, by the other's index.
	wires map[int]net.Conn
}

type channel struct {
	*gob.Encoder
	*gob.Decoder
}

const greetingWait = 5 * time.Second

// greeting opens each connection.
type greeting struct {
	From uint16
	Wire bool
}

// assemble connects to the other machines, which may start later. Once ctx ends, so do the connections.
func assemble(ctx context.Context, span Span, l layout, patience time.Duration) (*crew, error) {
	c := &crew{leads: span.Index == 0, wires: map[int]net.Conn{}}
	if l.alone() {
		return c, nil
	}
	meeting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", span.Machines[span.Index])
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	defer listener.Close()
	context.AfterFunc(meeting, func() { _ = listener.Close() })

	c.control = make([]channel, 1)
	if c.leads {
		c.control = make([]channel, l.machines-1)
	}
	keep := func(conn net.Conn, other int, wire bool) {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		if wire {
			c.wires[other] = conn
		} else {
			c.control[max(other-1, 0)] = channel{gob.NewEncoder(conn), gob.NewDecoder(conn)}
		}
	}
	var awaited []greeting
	for other, addr := range span.Machines {
		for _, wire := range []bool{false, true} {
			if l.calls(other, span.Index, wire) {
				awaited = append(awaited, greeting{uint16(other), wire})
			}
			if !l.calls(span.Index, other, wire) {
				continue
			}
			conn, err := dial(meeting, addr, greeting{uint16(span.Index), wire})
			if err != nil {
				return nil, fmt.Errorf("reach machine %d: %w", other, err)
			}
			keep(conn, other, wire)
		}
	}
	for len(awaited) > 0 {
		conn, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("machine %d has not called: %w", awaited[0].From, cmp.Or(meeting.Err(), err))
		}
		var g greeting
		err = errors.Join(conn.SetDeadline(time.Now().Add(greetingWait)), binary.Read(conn, binary.BigEndian, &g), conn.SetDeadline(time.Time{}))
		i := slices.Index(awaited, g)
		if err != nil || i < 0 { // a stranger's
			_ = conn.Close()
			continue
		}
		awaited = slices.Delete(awaited, i, i+1)
		keep(conn, int(g.From), g.Wire)
	}
	return c, nil
}

// calls reports whether one machine opens a connection to another: a wire, or else for control.
func (l layout) calls(from, to int, wire bool) bool {
	if wire {
		return !l.isTrunk(from) && l.isTrunk(to)
	}
	return from != 0 && to == 0
}

// dial tries until the other machine listens.
func dial(ctx context.Context, addr string, g greeting) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			return conn, binary.Write(conn, binary.BigEndian, g)
		}
		if !traffic.Sleep(ctx, 100*time.Millisecond) {
			return nil, err
		}
	}
}

// share waits until every machine has called it, and returns what each gave, by index.
func share[T any](c *crew, mine T) (all []T, err error) {
	if !c.leads {
		if err = c.control[0].Encode(mine); err == nil {
			err = c.control[0].Decode(&all)
		}
		if err != nil {
			return nil, fmt.Errorf("lost machine 0, which has failed or lost another: %w", err)
		}
		return all, nil
	}
	all = append(make([]T, 0, 1+len(c.control)), mine)
	for i, other := range c.control {
		var theirs T
		if err := other.Decode(&theirs); err != nil {
			return nil, fmt.Errorf("lost machine %d: %w", i+1, err)
		}
		all = append(all, theirs)
	}
	for i, other := range c.control {
		if err := other.Encode(all); err != nil {
			return nil, fmt.Errorf("lost machine %d: %w", i+1, err)
		}
	}
	return all, nil
}

// meet waits until every machine has called it.
func (c *crew) meet() error {
	_, err := share(c, true)
	return err
}
