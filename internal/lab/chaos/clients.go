package chaos

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
	"laneway/internal/nldump"
)

// Client is a real program that moves data over the overlay.
type Client string

// The files of curl and rsync are compared byte by byte. iperf3 has only to finish.
const (
	Curl   Client = "curl"
	Rsync  Client = "rsync"
	Iperf3 Client = "iperf3"
)

// clientFileSize is that of a file, for paths of clientRate. It scales with them, as the rest of the load does.
const clientFileSize, clientRate = 4 << 20, 50 * lab.Mbit

var clientPorts = map[Client]uint16{Curl: 8000, Rsync: 8100, Iperf3: 8200}

// clientEnds lists each real client's servers and clients: from Laneway to Nebula,
// from Nebula to Laneway, and between Laneway hosts. Each takes the next port.
var clientEnds = [][2]int{{0, 1}, {1, 2}, {2, 0}}

func servesRealClient(port uint16) bool {
	for _, first := range clientPorts {
		if port-first < uint16(len(clientEnds)) {
			return true
		}
	}
	return false
}

// InstalledClients sorts the real clients by whether this machine has them.
func InstalledClients() (found, missing []Client) {
	for _, c := range []Client{Curl, Rsync, Iperf3} {
		if _, err := exec.LookPath(string(c)); err == nil {
			found = append(found, c)
		} else {
			missing = append(missing, c)
		}
	}
	return found, missing
}

// realClients runs c again and again between each of clientEnds.
func (r *run) realClients(ctx context.Context, c Client) error {
	var group errgroup.Group
	want := traffic.Expected(r.record.Seed, int(clientFileSize*r.PathRate/clientRate))
	for i, ends := range clientEnds {
		group.Go(func() error {
			f := fetcher{client: c, server: r.lab.Hosts[ends[0]], port: clientPorts[c] + uint16(i), want: want}
			if err := f.prepare(r.lab.Dir); err != nil {
				return err
			}
			stop, err := f.serve()
			if err != nil {
				return fmt.Errorf("start a server for %s: %w", c, err)
			}
			defer func() { stop() }()
			to := r.lab.Hosts[ends[1]]
			for traffic.Sleep(ctx, time.Second) {
				at := r.Now()
				result := f.fetch(context.WithoutCancel(ctx), to)
				result.Elapsed, result.Port = r.Now()-at, f.port
				r.addTransfer(Transfer{Pair: Pair{f.server.Name, to.Name}, Client: string(c), At: at, StreamResult: result})
				// iperf3 refuses clients until it has the last one's goodbye, which a fault can hold up.
				if c == Iperf3 {
					stop()
					next, err := f.serve()
					if err != nil {
						return fmt.Errorf("restart the server for %s: %w", c, err)
					}
					stop = next
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// fetcher is one server and the file that it offers.
type fetcher struct {
	client Client
	server *lab.Host
	port   uint16
	dir    string
	want   []byte
}

func (f *fetcher) prepare(parent string) (err error) {
	if f.dir, err = os.MkdirTemp(parent, string(f.client)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.dir, "file"), f.want, 0o600)
}

// serve returns once the server listens.
func (f *fetcher) serve() (stop func(), err error) {
	var cmd *exec.Cmd
	switch f.client {
	case Curl:
		ln, err := f.server.Listen(f.port)
		if err != nil {
			return nil, err
		}
		web := &http.Server{Handler: http.FileServer(http.Dir(f.dir)), ReadHeaderTimeout: 2 * recoveryLimit}
		go func() { _ = web.Serve(ln) }() // ends with Close
		return func() { _ = web.Close() }, nil
	case Rsync:
		config := filepath.Join(f.dir, "rsyncd.conf")
		text := "use chroot = no\nreverse lookup = no\nuid = 0\ngid = 0\nlog file = /dev/null\n[files]\npath = " + f.dir + "\n"
		if err := os.WriteFile(config, []byte(text), 0o600); err != nil {
			return nil, err
		}
		cmd = exec.Command("rsync", "--daemon", "--no-detach", "--config", config, "--port", fmt.Sprint(f.port))
	case Iperf3:
		cmd = exec.Command("iperf3", "--server", "--port", fmt.Sprint(f.port))
	default:
		return nil, fmt.Errorf("unknown client %q", f.client)
	}
	p, err := f.server.Spawn(cmd, lab.Limits{})
	if err != nil {
		return nil, err
	}
	for start := time.Now(); !f.listening(); time.Sleep(20 * time.Millisecond) {
		if !p.Running() || time.Since(start) > recoveryLimit {
			p.Kill()
			return nil, fmt.Errorf("it did not listen on port %d: %w", f.port, p.Wait())
		}
	}
	return p.Kill, nil
}

func (f *fetcher) listening() (found bool) {
	_ = f.server.Do(func() error { // an error is a no
		for _, family := range []uint8{unix.AF_INET6, unix.AF_INET} {
			sockets, _ := nldump.Whole(func() ([]*netlink.Socket, error) { return netlink.SocketDiagTCP(family) })
			found = found || slices.ContainsFunc(sockets, func(s *netlink.Socket) bool { return s.State == netlink.TCP_LISTEN && s.ID.SourcePort == f.port })
		}
		return nil
	})
	return found
}

func (f *fetcher) fetch(ctx context.Context, on *lab.Host) traffic.StreamResult {
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryLimit)
	defer cancel()
	server, out := netip.AddrPortFrom(f.server.Overlay, f.port), filepath.Join(f.dir, "copy")
	_ = os.Remove(out) // absent at first
	// A client started while its daemon is down would otherwise take the underlay's address.
	local := on.Overlay.String()
	args := map[Client][]string{
		Curl:   {"--interface", local, "--silent", "--show-error", "--fail", "--noproxy", "*", "--output", out, "http://" + server.String() + "/file"},
		Rsync:  {"--address", local, "--inplace", "rsync://" + server.String() + "/files/file", out},
		Iperf3: {"--bind", local, "--client", server.Addr().String(), "--port", fmt.Sprint(f.port), "--reverse", "--bytes", strconv.Itoa(len(f.want))},
	}
	r := traffic.StreamResult{Sent: int64(len(f.want))}
	if _, err := on.Run(ctx, string(f.client), args[f.client]...); err != nil {
		r.Error = err.Error()
	} else if f.client == Iperf3 {
		r.Received = r.Sent
		return r
	}
	got, _ := os.ReadFile(out) // a missing file is a short one
	r.Received = int64(len(got))
	if r.Corrupt = !bytes.HasPrefix(f.want, got); r.Corrupt {
		for r.CorruptAt < r.Sent && got[r.CorruptAt] == f.want[r.CorruptAt] {
			r.CorruptAt++
		}
	}
	return r
}
