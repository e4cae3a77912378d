package night

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/night/plan"
)

// wireBuffer holds the largest frame, and many small ones.
const wireBuffer = 256 << 10

// plugWires gives each wire to another machine an uplink of the lab. A packet goes from its sender's machine to its
// trunk's, through the fabric there, and on to its receiver's. Between machines, frames travel in batches over TCP.
func (f *farm) plugWires() error {
	l := f.layout()
	absent := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.local })
	for other, conn := range f.crew.wires {
		var beyond []*lab.Host
		for _, n := range absent {
			if f.nextMachine(n.Host) == other {
				beyond = append(beyond, n.machine)
			}
		}
		as := f.Farm.Hosts + other
		if l.isTrunk(f.Span.Index) { // whose fabric tells the sites by their hosts' numbers
			as = beyond[0].Index
		}
		uplink, err := f.lab.Uplink(as, beyond)
		if err != nil {
			return err
		}
		f.uplinks = append(f.uplinks, uplink)
		// Each ends when its connection or uplink is closed. A machine that has gone is noticed at the next meeting.
		go func() { _ = sendFrames(conn, uplink) }()
		go func() { _ = receiveFrames(uplink, conn) }()
	}
	return nil
}

// nextMachine returns where this one sends a packet for an absent host.
func (f *farm) nextMachine(to plan.Host) int {
	l := f.layout()
	if l.isTrunk(f.Span.Index) {
		return l.ofHost(to)
	}
	return l.ofTrunk(plan.Trunk{From: f.Span.Index % l.sites, To: to.Site})
}

// sendFrames writes each frame behind its length, and flushes whenever the uplink is empty.
func sendFrames(to net.Conn, uplink *os.File) error {
	raw, err := uplink.SyscallConn()
	if err != nil {
		return err
	}
	w, buf := bufio.NewWriterSize(to, wireBuffer), make([]byte, wireBuffer)
	return raw.Read(func(fd uintptr) (done bool) {
		for {
			n, err := unix.Read(int(fd), buf[4:])
			if err != nil {
				return w.Flush() != nil || !errors.Is(err, unix.EAGAIN)
			}
			binary.BigEndian.PutUint32(buf, uint32(n))
			_, _ = w.Write(buf[:4+n]) // Flush has its error
		}
	})
}

func receiveFrames(uplink io.Writer, from io.Reader) error {
	r, buf := bufio.NewReaderSize(from, wireBuffer), make([]byte, wireBuffer)
	for {
		if _, err := io.ReadFull(r, buf[:4]); err != nil {
			return err
		}
		frame := buf[:min(binary.BigEndian.Uint32(buf), wireBuffer)]
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		_, _ = uplink.Write(frame) // a frame that the kernel refuses is a lost packet
	}
}
