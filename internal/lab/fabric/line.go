package fabric

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
	"laneway/internal/mono"
)

const (
	frameOverhead = vnetLen + 14 // the virtio-net and Ethernet headers
	maxFrame      = frameOverhead + 1<<16 + 40
	chunkSize     = 1 << 20
	// A line holds this many bytes, and a read waits for room: 10 Gbit/s for 400 ms.
	maxChunks = 512
	// It holds this many frames: 1 Mpps for 130 ms.
	maxFrames = 1 << 17
	// swapWait is how long a packet picked for reordering waits to be overtaken.
	swapWait = time.Millisecond
)

// line is a delay line on a TAP device. One goroutine reads frames and decides
// their fate, and another writes each back when it is due, first in first out.
// Super-packets pass whole. When the conditions apply to each segment, the reader
// cuts UDP's where a fault falls, and has the kernel cut up TCP's on the way in.
type line struct {
	tap    *os.File
	fd     int
	path   atomic.Pointer[Path]
	frames chan frame
	spare  chan []byte // chunks that the writer has finished with
	stop   chan struct{}
	done   sync.WaitGroup

	// The reader's own.
	random *rand.Rand
	chunk  []byte // frames are appended to it
	chunks int    // made so far
}

// frame is a packet in the line, or with retire set, the end of a chunk's use.
type frame struct {
	data   []byte
	due    mono.Time
	swap   bool
	retire bool
}

func newLine(router *netns.NS, slot int, o Options, stamp *ebpf.Program) (*line, error) {
	device := netns.Device{NS: router, Name: fmt.Sprint("line", slot)}
	l := &line{frames: make(chan frame, maxFrames), spare: make(chan []byte, maxChunks), stop: make(chan struct{})}
	l.path.Store(&Path{})
	err := router.Do(func() (err error) {
		l.fd, err = openTAP(device.Name, lineBase+slot)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("make a delay line on /dev/net/tun: %w", err)
	}
	l.tap = os.NewFile(uintptr(l.fd), device.Name)
	err = device.Do(func(link netlink.Link) error {
		root := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}
		return cmp.Or(
			netlink.LinkSetMTU(link, o.MTU),
			netlink.LinkSetTxQLen(link, 1<<15-1),
			netlink.QdiscReplace(&netlink.GenericQdisc{QdiscAttrs: root, QdiscType: "noqueue"}),
		)
	})
	// The hash is lost on the way through, and the receiving host's RPS needs it.
	if err = cmp.Or(err, device.Up(), attach(device, netlink.HANDLE_MIN_INGRESS, stamp)); err != nil {
		return nil, errors.Join(err, l.tap.Close())
	}
	l.random = rand.New(rand.NewPCG(o.Seed, uint64(slot)))
	l.done.Go(l.read)
	l.done.Go(l.write)
	return l, nil
}

func openTAP(name string, index int) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	if err := cmp.Or(unix.IoctlSetPointerInt(fd, unix.TUNSETIFINDEX, index), unix.IoctlIfreq(fd, unix.TUNSETIFF, request)); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

func (l *line) set(p Path) error {
	defer l.path.Store(&p)
	offloads := unix.TUN_F_CSUM
	if !p.perSegment() {
		offloads |= unix.TUN_F_TSO4 | unix.TUN_F_TSO6
	}
	if unix.IoctlSetInt(l.fd, unix.TUNSETOFFLOAD, offloads|unix.TUN_F_USO4|unix.TUN_F_USO6) == nil {
		return nil
	}
	return unix.IoctlSetInt(l.fd, unix.TUNSETOFFLOAD, offloads) // before Linux 6.2
}

func (l *line) read() {
	defer close(l.frames)
	buf := make([]byte, maxFrame)
	for {
		n, err := l.tap.Read(buf)
		if err != nil {
			return
		}
		l.admit(segmentsOf(buf[:n]), l.path.Load())
	}
}

// admit draws each segment's fate, and queues the untouched ones in runs.
func (l *line) admit(s segments, p *Path) {
	due := mono.Now().Add(p.Delay + time.Duration(l.random.Float64()*float64(p.Jitter)))
	from, overtakes := 0, false
	for i := 0; i < s.count() && p.perSegment(); i++ {
		lost := p.MaxSize > 0 && s.packetSize(i) > p.MaxSize || l.random.Float64() < p.Loss
		doubled, swap := l.random.Float64() < p.Duplicate, l.random.Float64() < p.Reorder
		if !lost && !doubled && !swap && !overtakes {
			continue
		}
		l.queue(s, from, i, frame{due: due})
		if !lost && doubled {
			l.queue(s, i, i+1, frame{due: due})
		}
		if !lost {
			l.queue(s, i, i+1, frame{due: due, swap: swap})
			overtakes = swap
		}
		from = i + 1
	}
	l.queue(s, from, s.count(), frame{due: due})
}

// queue copies a run of segments into the line as f.
func (l *line) queue(s segments, from, to int, f frame) {
	if from == to {
		return
	}
	if cap(l.chunk)-len(l.chunk) < maxFrame {
		if l.chunk != nil {
			l.frames <- frame{data: l.chunk[:0], retire: true}
		}
		if len(l.spare) == 0 && l.chunks < maxChunks {
			l.chunk, l.chunks = make([]byte, 0, chunkSize), l.chunks+1
		} else {
			l.chunk = <-l.spare
		}
	}
	start := len(l.chunk)
	l.chunk = s.appendRun(l.chunk, from, to)
	f.data = l.chunk[start:]
	l.frames <- f
}

func (l *line) write() {
	for f := range l.frames {
		if !f.swap {
			l.release(f)
			continue
		}
		l.sleepUntil(f.due)
		select {
		case next, ok := <-l.frames:
			if ok && !next.retire && next.due.Sub(f.due) < swapWait {
				f, next = next, f
			}
			if l.release(f); ok {
				l.release(next)
			}
		case <-time.After(swapWait):
			l.release(f)
		}
	}
}

func (l *line) release(f frame) {
	if f.retire {
		l.spare <- f.data
		return
	}
	l.sleepUntil(f.due)
	_, _ = l.tap.Write(f.data) // a frame that the kernel refuses is a lost packet
}

// sleepUntil returns early once the line is closing. Go's timers are good to a
// millisecond, so the kernel times the last stretch.
func (l *line) sleepUntil(due mono.Time) {
	const coarse = 2 * time.Millisecond
	if wait := due.Sub(mono.Now()); wait > coarse {
		select {
		case <-time.After(wait - coarse):
		case <-l.stop:
			return
		}
	}
	for wait := due.Sub(mono.Now()); wait > 0; wait = due.Sub(mono.Now()) {
		ts := unix.NsecToTimespec(int64(wait))
		_ = unix.Nanosleep(&ts, nil) // the loop covers an interruption
	}
}

func (l *line) Close() error {
	close(l.stop)
	err := l.tap.Close()
	l.done.Wait()
	return err
}
