package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/stock"
)

// linksEach is how many links a Laneway host has in a run that fails them.
const linksEach = 2

func hostName(index int) string { return fmt.Sprint([]string{"laneway", "stock"}[index%2], index/2) }

func (o Options) network() lab.Options {
	path := lab.Path{Rate: o.PathRate}
	if o.RoundTrip > 0 {
		path.Queue, path.Cross, path.Delay, path.Jitter = 12*time.Millisecond, o.PathRate/10, o.RoundTrip/2, time.Millisecond
	}
	return lab.Options{Paths: paths, Seed: o.Seed, Plain: o.RoundTrip > 0, Path: path}
}

func (r *run) startFleet() error {
	for i := range r.Hosts {
		o := lab.HostOptions{Name: hostName(i)}
		if slices.Contains(r.Faults, Links) && i%2 == 0 && !r.record.IsControl {
			routings := []lab.Routing{lab.Metrics, lab.SourceRules, lab.ECMP}
			o.Links, o.Routing = make([]lab.LinkOptions, linksEach), routings[(r.Seed+uint64(i/2))%uint64(len(routings))]
		}
		if _, err := r.lab.AddHost(o); err != nil {
			return err
		}
	}
	for _, h := range r.lab.Hosts {
		host, binary := Host{Name: h.Name, Laneway: underTest(h) && !r.record.IsControl}, r.Binary
		if !host.Laneway {
			var err error
			if host.Version, binary, err = r.nebula(h.Index / 2); err != nil {
				return err
			}
		}
		o := lab.DaemonOptions{Binary: binary}
		if host.Laneway && r.Logs != "" {
			o.Settings = lab.Settings{"logging.level": "debug"} // which has every move
		}
		d, err := h.Start(o)
		if err != nil {
			return err
		}
		r.record.Hosts, r.daemons = append(r.record.Hosts, host), append(r.daemons, d)
	}
	r.Diary = NewDiary(time.Now(), r.Progress)
	r.record.Start = r.start
	r.Say(fmt.Sprintf("seed %d: %d hosts on %d paths of %v", r.Seed, r.Hosts, paths, r.PathRate))
	return nil
}

// nebula returns the release of the nth stock host. The seed decides which comes first.
func (r *run) nebula(n int) (name, binary string, err error) {
	pick := func(list []string) string { return list[(r.Seed+uint64(n))%uint64(len(list))] }
	if len(r.Nebula) > 0 {
		return filepath.Base(pick(r.Nebula)), pick(r.Nebula), nil
	}
	name = pick(stock.Versions())
	binary, err = stock.Binary(name)
	return name, binary, err
}

func (r *run) keepLogs() error {
	if r.Logs == "" {
		return nil
	}
	errs := []error{os.MkdirAll(r.Logs, 0o755)}
	for _, d := range r.daemons {
		errs = append(errs, os.WriteFile(filepath.Join(r.Logs, d.Host.Name+".log"), []byte(d.Log()), 0o600))
	}
	return errors.Join(errs...)
}
