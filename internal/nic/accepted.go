package nic

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/nldump"
)

// callsKept is how long a list of calls is used. Making one walks the kernel's whole table, and a newer call's SYN has been seen.
const callsKept = time.Second

// Sockets asks about the host's TCP sockets. It is safe for concurrent use.
type Sockets struct {
	// Link is the index of the device that the connections use.
	Link int

	conntrack Conntrack

	probe  sync.Once
	absent bool // the kernel has no tcp_diag, and would run modprobe for each question

	mu    sync.Mutex
	calls map[connection]bool // those that were made from a chosen port
	stale mono.Time
}

type connection struct{ local, remote netip.AddrPort }

// socketID is the kernel's inet_diag_sockid. It and the types that hold it are encoded big-endian, so fields in the host's order are bytes.
type socketID struct {
	LocalPort, RemotePort uint16
	Local, Remote         [16]byte
	Link                  [4]byte
	Cookie                uint64
}

// socketQuery is inet_diag_req_v2.
type socketQuery struct {
	Family, Protocol, Extensions, _ uint8
	States                          [4]byte
	ID                              socketID
}

// socketAnswer is the start of inet_diag_msg.
type socketAnswer struct {
	Family, State, _, _ uint8
	ID                  socketID
}

// Accepted reports whether a connection is known to have been opened by remote: conntrack saw its SYN,
// or it came from a listener that is still open or, by listened, once was. found is false if the kernel has neither that entry nor a socket.
func (s *Sockets) Accepted(local, remote netip.AddrPort, listened bool) (accepted, found bool) {
	if byRemote, known := s.conntrack.openedByRemote(local, remote); known {
		return byRemote, true
	}
	if s.unsupported() {
		return false, false
	}
	// A masqueraded connection may have a listener's port, but has no socket.
	if state := s.state(local, remote); state == 0 || state == netlink.TCP_LISTEN {
		return false, false
	}
	if !listened && s.state(local, netip.AddrPort{}) != netlink.TCP_LISTEN {
		return false, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if mono.Now() >= s.stale {
		s.calls, s.stale = callsFromChosenPorts(), mono.Now().Add(callsKept)
	}
	return s.calls != nil && !s.calls[connection{local, remote}], true
}

func (s *Sockets) unsupported() bool {
	s.probe.Do(func() {
		_, err := socketQuery{Family: unix.AF_INET}.ask(unix.NLM_F_DUMP, nil) // of no state, so nothing is walked
		s.absent = errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EPROTONOSUPPORT)
	})
	return s.absent
}

// lookup asks for the socket which would get a segment from remote. That is one step, however many sockets there are.
func (s *Sockets) lookup(local, remote netip.AddrPort) socketQuery {
	query := socketQuery{Family: unix.AF_INET6, ID: socketID{LocalPort: local.Port(), RemotePort: remote.Port(), Cookie: math.MaxUint64}}
	if local.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	copy(query.ID.Local[:], local.Addr().AsSlice())
	copy(query.ID.Remote[:], remote.Addr().AsSlice())
	binary.NativeEndian.PutUint32(query.ID.Link[:], uint32(s.Link))
	return query
}

// state returns that of the socket which lookup finds, or 0.
func (s *Sockets) state(local, remote netip.AddrPort) uint8 {
	found, err := s.lookup(local, remote).ask(0, nil)
	if err != nil || len(found) == 0 {
		return 0
	}
	return found[0].State
}

// callsFromChosenPorts lists the connections whose sockets were given their port by bind, as 'ss not autobound' does, or returns nil.
// An accepted socket does not inherit that mark.
func callsFromChosenPorts() map[connection]bool {
	// Each step jumps by Yes or No bytes. To reach the end lists a socket, and to pass the end does not.
	const jump, autobound = 1, 6
	filter, _ := binary.Append(nil, binary.NativeEndian, []struct {
		Code, Yes uint8
		No        uint16
	}{{autobound, 4, 8}, {jump, 4, 8}}) // its size is fixed

	const connected = (2<<netlink.TCP_CLOSING - 1) &^ (1 << netlink.TCP_LISTEN)
	calls := map[connection]bool{}
	for family, size := range map[uint8]int{unix.AF_INET: 4, unix.AF_INET6: 16} {
		query := socketQuery{Family: family}
		binary.NativeEndian.PutUint32(query.States[:], connected)
		found, err := query.ask(unix.NLM_F_DUMP, filter)
		if err != nil {
			return nil
		}
		end := func(raw [16]byte, port uint16) netip.AddrPort {
			addr, _ := netip.AddrFromSlice(raw[:size])
			return netip.AddrPortFrom(addr.Unmap(), port)
		}
		for _, a := range found {
			calls[connection{end(a.ID.Local, a.ID.LocalPort), end(a.ID.Remote, a.ID.RemotePort)}] = true
		}
	}
	return calls
}

func (q socketQuery) send(flags int, filter []byte) ([][]byte, error) {
	const bytecode = 1 // INET_DIAG_REQ_BYTECODE
	q.Protocol = unix.IPPROTO_TCP
	body, _ := binary.Append(nil, binary.BigEndian, q) // its size is fixed
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, flags)
	request.AddRawData(body)
	if filter != nil {
		request.AddRawData(nl.NewRtAttr(bytecode, filter).Serialize())
	}
	return nldump.Whole(func() ([][]byte, error) { return request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY) })
}

func (q socketQuery) ask(flags int, filter []byte) ([]socketAnswer, error) {
	messages, err := q.send(flags, filter)
	answers := make([]socketAnswer, len(messages))
	for i := 0; i < len(messages) && err == nil; i++ {
		_, err = binary.Decode(messages[i], binary.BigEndian, &answers[i])
	}
	return answers, err
}
