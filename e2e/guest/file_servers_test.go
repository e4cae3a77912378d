package guest

import (
	"flag"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/fileserver"
)

var figures = flag.Bool("figures", false, "make TestMounts measure the figures in journal/details/figures.md, with a guest for each")

// TestMounts reads a file through the kernel's own NFS and SMB clients.
// The paths are slow, so that they are the limit and emulation is not.
func TestMounts(t *testing.T) {
	t.Parallel()
	trial := func(s fileserver.Service, size int) fileserver.Trial {
		return fileserver.Trial{
			Service: s, Clients: 1, Size: size, Daemon: lab.DaemonOptions{Binary: laneway}, Congestion: "cubic",
			Path: lab.Path{Rate: 2 * lab.Mbit, Queue: 100 * time.Millisecond, Delay: time.Millisecond},
		}
	}
	trials := map[string]fileserver.Trial{
		"nfs-8-readahead": trial(fileserver.NFS(8, 16<<10), 8<<20),
		"smb-8-readers":   trial(fileserver.SMBMount(8), 8<<20),
	}
	if !*figures {
		inGuest(t, func(t *testing.T) {
			for name, r := range trials {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					r.Lossy().Check(t)
				})
			}
		})
		return
	}
	trials["smb-1-reader"] = trial(fileserver.SMBMount(1), 4<<20)
	trials["nfs-1"] = trial(fileserver.NFS(1, 0), 3<<20)
	trials["nfs-8"] = trial(fileserver.NFS(8, 0), 4<<20)
	for name, r := range trials {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r.Compare(t, lab.DaemonOptions{Binary: nebula}, inGuest)
		})
	}
}
