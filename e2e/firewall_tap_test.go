package e2e

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

// tunTap stands in for the kernel behind a daemon's TUN device: it hands the
// daemon raw packets and collects what the daemon writes.
type tunTap struct {
	t  *testing.T
	fd int
}

// muteKernel keeps a host's own stack from reading or writing its TUN device,
// so that nothing but the test's packets crosses it.
func muteKernel(t *testing.T, h *lab.Host) {
	t.Helper()
	err := h.Do(func() error {
		var c nftables.Conn
		table := c.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "mute"})
		for _, side := range []struct {
			name   string
			hook   *nftables.ChainHook
			device expr.MetaKey
		}{
			{"in", nftables.ChainHookPrerouting, expr.MetaKeyIIFNAME},
			{"out", nftables.ChainHookPostrouting, expr.MetaKeyOIFNAME},
		} {
			chain := c.AddChain(&nftables.Chain{
				Table: table, Name: side.name, Type: nftables.ChainTypeFilter, Hooknum: side.hook, Priority: nftables.ChainPriorityRaw,
			})
			c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
				&expr.Meta{Key: side.device, Register: 1},
				&expr.Cmp{Register: 1, Data: []byte(lab.TUN + "\x00")},
				&expr.Verdict{Kind: expr.VerdictDrop},
			}})
		}
		return c.Flush()
	})
	if err != nil {
		t.Fatalf("mute %s: %v", h.Name, err)
	}
}

func etherType(proto uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, proto))
}

func openTunTap(t *testing.T, h *lab.Host) *tunTap {
	t.Helper()
	tap := &tunTap{t: t}
	err := h.Do(func() error {
		device, err := netlink.LinkByName(lab.TUN)
		if err != nil {
			return err
		}
		if tap.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		t.Cleanup(func() { unix.Close(tap.fd) })
		return errors.Join(
			unix.SetsockoptInt(tap.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 8<<20),
			unix.SetsockoptInt(tap.fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
			unix.Bind(tap.fd, &unix.SockaddrLinklayer{Protocol: etherType(unix.ETH_P_ALL), Ifindex: device.Attrs().Index}),
		)
	})
	if err != nil {
		t.Fatalf("tap %s: %v", h.Name, err)
	}
	return tap
}

func (tap *tunTap) send(b []byte) {
	tap.t.Helper()
	bound, err := unix.Getsockname(tap.fd)
	if err != nil {
		tap.t.Fatal(err)
	}
	to := &unix.SockaddrLinklayer{Protocol: etherType(unix.ETH_P_IP), Ifindex: bound.(*unix.SockaddrLinklayer).Ifindex}
	if b[0]>>4 == 6 {
		to.Protocol = etherType(unix.ETH_P_IPV6)
	}
	if err := unix.Sendto(tap.fd, b, 0, to); err != nil {
		tap.t.Fatalf("send % x: %v", b, err)
	}
}

// drain returns the packets written since the last call, without waiting.
func (tap *tunTap) drain() (packets [][]byte) {
	tap.t.Helper()
	buf := make([]byte, 1<<16)
	for {
		n, _, err := unix.Recvfrom(tap.fd, buf, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return packets
		} else if err != nil {
			tap.t.Fatal(err)
		}
		packets = append(packets, slices.Clone(buf[:n]))
	}
}

func fwStatsAddr(h *lab.Host) netip.AddrPort { return netip.AddrPortFrom(h.Underlay(), 9100) }

var fwDropped = regexp.MustCompile(`(?m)^nebula_firewall_(?:incoming|outgoing)_dropped_(?:local_addr|remote_addr|no_rule) (\d+)$`)

// fwRefusals sums the firewall's drop counters, which both daemons export by the same names.
func fwRefusals(ctx context.Context, h *lab.Host) (sum int, err error) {
	conn, err := h.Dial(ctx, fwStatsAddr(h))
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "GET /metrics HTTP/1.0\r\n\r\n"); err != nil {
		return 0, err
	}
	page, err := io.ReadAll(conn)
	if err != nil {
		return 0, err
	}
	for _, match := range fwDropped.FindAllSubmatch(page, -1) {
		n, err := strconv.Atoi(string(match[1]))
		if err != nil {
			return 0, err
		}
		sum += n
	}
	return sum, nil
}
