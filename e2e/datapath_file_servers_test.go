package e2e

import (
	"flag"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/fileserver"
)

var figures = flag.Bool("figures", false, "make TestFileServers measure the figures in journal/details/figures.md, which takes minutes")

var oneConnection = map[string]fileserver.Service{"rsync": fileserver.Rsync(), "scp": fileserver.SCP(), "curl": fileserver.Curl(), "smbclient": fileserver.SMBClient()}

func TestStripedCopiesOutliveDyingPaths(t *testing.T) {
	t.Parallel()
	for name, s := range oneConnection {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileserver.Trial{
				Service: s, Clients: 1, Size: 16 << 20, Daemon: software(t, ours), Congestion: "cubic", Deaths: 2,
				Path: lab.Path{Rate: 5 * lab.Mbit, Queue: 40 * time.Millisecond, Delay: 5 * time.Millisecond},
			}.Striped().Check(t)
		})
	}
}

func TestFileServers(t *testing.T) {
	t.Parallel()
	trials := map[string]fileserver.Trial{
		"smbclient-8": {Service: fileserver.SMBClient(), Clients: 8, Size: 2 << 20},
		"rclone-8":    {Service: fileserver.Rclone(8), Clients: 1, Size: 16 << 20},
	}
	if *figures {
		for name, s := range oneConnection {
			trials[name] = fileserver.Trial{Service: s, Clients: 1, Size: 4 << 20}
			trials[name+"-small"] = fileserver.Trial{Service: s, Clients: 1, Size: 32 << 10}
		}
	}
	for name, r := range trials {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r.Path = lab.Path{Rate: 10 * lab.Mbit, Queue: 20 * time.Millisecond, Delay: time.Millisecond}
			r.Daemon, r.Congestion = software(t, ours), "cubic"
			if !*figures {
				r.Lossy().Check(t)
				return
			}
			r.Path.Rate, r.Size = 50*lab.Mbit, 16*r.Size
			r.Compare(t, roomyIfNebula(t, binaries.Latest), func(t *testing.T, run func(*testing.T)) { run(t) })
		})
	}
}
