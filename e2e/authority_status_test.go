package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestFleetStatusShowsFaultsOfTheNetwork(t *testing.T) {
	t.Parallel()
	for code, plant := range map[string]func(*lab.Lab) error{
		"lane_loss": func(l *lab.Lab) error { return l.SetPaths(lab.Path{Loss: 0.1}) },
		"path_mtu":  func(l *lab.Lab) error { return l.SetPaths(lab.Path{MaxSize: 1200}) },
		"path_failed": func(l *lab.Lab) error {
			path, err := l.BusiestPath(lab.Both, time.Second)
			if err != nil {
				return err
			}
			return l.Blackhole(path, lab.Both, true)
		},
	} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			f := newManagedFleet(t, lab.Options{})
			f.editRules("inbound: []", "inbound: [{proto: any, port: any, host: any}]")
			a, b := f.add("a"), f.add("b")
			a.reach(b)
			load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 8, Rate: 800, Sizes: []int{1200}})
			defer load.done.Wait()
			defer load.stop()
			check(t, plant(f.lab))
			eventually(t, 6*patience, func() error {
				if s := f.status(); !slices.ContainsFunc(s.Hosts, func(h admin.HostStatus) bool {
					return slices.ContainsFunc(h.Problems, func(p protocol.Problem) bool { return p.Check == code })
				}) {
					time.Sleep(time.Second)
					return fmt.Errorf("no host has the problem in %+v", s)
				}
				return nil
			})
		})
	}
}
