package e2e

import (
	"flag"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/fileserver"
)

var figures = flag.Bool("figures", false, "make TestFileServers measure the figures in docs/tuning.md, which takes minutes")

func TestFileServers(t *testing.T) {
	t.Parallel()
	trials := map[string]fileserver.Trial{
		"smbclient-8": {Service: fileserver.SMBClient(), Clients: 8, Size: 2 << 20},
		"rclone-8":    {Service: fileserver.Rclone(8), Clients: 1, Size: 16 << 20},
	}
	if *figures {
		trials["smbclient-1"] = fileserver.Trial{Service: fileserver.SMBClient(), Clients: 1, Size: 2 << 20}
		trials["rclone-1"] = fileserver.Trial{Service: fileserver.Rclone(1), Clients: 1, Size: 2 << 20}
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
			r.Compare(t, roomyIfNebula(t, binaries.Latest), r.Daemon, func(t *testing.T, run func(*testing.T)) { run(t) })
		})
	}
}
