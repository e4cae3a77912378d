package night

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/fileserver"
	"laneway/internal/lab/night/plan"
)

// realClient is a real program that copies one file from the first filer to a render host in another site.
type realClient struct {
	name  string
	host  *node
	share *fileserver.Share
	dir   string
}

// prepareRealClients starts the servers. Each file is as large as the mean scene from that filer.
func (f *farm) prepareRealClients(ctx context.Context) error {
	if !f.RealClients {
		return nil
	}
	filer, hosts := f.first(0, plan.Filer), f.here(plan.Render)
	perSite := len(hosts) / f.Farm.Sites
	size := int(plan.Load(f.Farm.Jobs(plan.Scenes))[plan.Trunk{From: 0, To: 1}]) / perSite
	if err := fileserver.SetCongestion(filer.machine, f.lab.Options.Congestion); err != nil {
		return err
	}
	services := []fileserver.Service{fileserver.Rsync(), fileserver.Rclone(4), fileserver.SMBClient()}
	for i, name := range []string{"rsync", "rclone", "smbclient"} {
		dir := filepath.Join(f.lab.Dir, name)
		share, err := services[i].Serve(ctx, filer.machine, filer.end().Addr, dir, size, lab.Limits{CPUs: f.cores.of(filer.Host)})
		if err != nil {
			return fmt.Errorf("serve %s: %w", name, err)
		}
		for site := 1; site < f.Farm.Sites; site++ {
			c := realClient{name: name, host: hosts[site*perSite+i%perSite], share: share}
			c.dir = filepath.Join(dir, c.host.String())
			if err := os.Mkdir(c.dir, 0o700); err != nil {
				return err
			}
			f.real = append(f.real, c)
		}
	}
	return nil
}

// runRealClients is the event in which they copy.
func (f *farm) runRealClients(ctx context.Context, r *record) error {
	r.Copies = make([]Copy, len(f.real))
	var all sync.WaitGroup
	for i, c := range f.real {
		all.Go(func() {
			err := c.share.Fetch(ctx, c.host.machine, c.dir)
			r.Copies[i] = Copy{Client: c.name, Host: c.host.String(), Seconds: time.Since(r.began).Seconds()}
			if err := cmp.Or(err, c.share.Check(c.dir)); err != nil {
				r.Copies[i].Error = err.Error()
			}
		})
	}
	all.Wait()
	return nil
}
