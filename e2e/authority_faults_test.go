package e2e

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/lab"
	"laneway/internal/lab/postgres"
	"laneway/internal/pki"
)

// churn joins hosts and revokes every second one, and records what the commands have confirmed.
type churn struct {
	*managedFleet
	from  *member
	token string
	// swapping is held to change the fleet's directory, and read-held by each command.
	swapping sync.RWMutex
	rounds   atomic.Int64

	mu              sync.Mutex
	joined, revoked []cert.Certificate
}

// persist repeats a command until it succeeds, as an operator's script would.
func (c *churn) persist(command func() (string, error)) error {
	for deadline := time.Now().Add(4 * patience); ; time.Sleep(50 * time.Millisecond) {
		c.swapping.RLock()
		_, err := command()
		c.swapping.RUnlock()
		if err == nil || time.Now().After(deadline) || c.t.Context().Err() != nil {
			return err
		}
	}
}

func (c *churn) round(name string, revoke bool) error {
	dir := filepath.Join(c.lab.Dir, name)
	if err := c.persist(func() (string, error) {
		return c.from.Run(c.t.Context(), c.binary, "join", c.token, "--dir", dir, "--name", name, "--timeout", "3s")
	}); err != nil {
		return err
	}
	file, err := config.Load(dir)
	if err != nil {
		return err
	}
	id, err := pki.Load(file.Config.PKI, time.Now())
	if err == nil && revoke {
		err = c.persist(func() (string, error) { return c.try("revoke", name) })
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.joined = append(c.joined, id.Newest()); revoke {
		c.revoked = append(c.revoked, id.Newest())
	}
	c.rounds.Add(1)
	return nil
}

const churnWorkers = 3

func (c *churn) start() (finish func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	for worker := range churnWorkers {
		workers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if err := c.round(fmt.Sprintf("spot-%d-%d", worker, i), i%2 == 0); err != nil {
					c.t.Error(err)
					return
				}
			}
		})
	}
	finish = func() { stop(); workers.Wait() }
	c.t.Cleanup(finish)
	return finish
}

// awaitProgress returns once a round has both begun and ended.
func (c *churn) awaitProgress(after string) {
	c.t.Helper()
	goal := c.rounds.Load() + churnWorkers + 1
	eventually(c.t, 4*patience, func() error {
		if c.rounds.Load() < goal {
			return fmt.Errorf("joins and revocations do not go on after %s", after)
		}
		return nil
	})
}

type fleetFault struct {
	name       string
	begin, end func() error
}

// processFaults kills, freezes and denies the disk to one process.
func processFaults(name string, p **lab.Process, start func()) []fleetFault {
	signal := func(s syscall.Signal) func() error { return func() error { return (*p).Signal(s) } }
	limitFiles := func(size uint64) func() error {
		return func() error {
			return unix.Prlimit((*p).Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil)
		}
	}
	return []fleetFault{
		{"killing " + name, func() error { (*p).Kill(); return nil }, func() error { start(); return nil }},
		{"pausing " + name, signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"failing the writes of " + name, limitFiles(0), limitFiles(unix.RLIM_INFINITY)},
	}
}

func TestAFleetKeepsItsWordThroughFaults(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	f.editRules("inbound: []", "inbound: [{proto: any, port: any, host: any}]")
	a, b := f.add("a"), f.add("b")
	a.reach(b)
	database := postgres.ForTest(t)
	url, err := database.NewDatabase()
	check(t, err)

	c := &churn{managedFleet: f, from: f.addMachine(lab.HostOptions{Name: "cloud"}), token: f.token("--uses", "9999", "--ephemeral")}
	backup := filepath.Join(f.lab.Dir, "backup")
	f.run("backup", backup)
	restartIn := func(name, dir string, flags ...string) fleetFault {
		return fleetFault{name, func() error {
			c.swapping.Lock()
			defer c.swapping.Unlock()
			f.authority.Kill()
			f.dir = dir
			return nil
		}, func() error { f.serve(flags...); return nil }}
	}
	cutOff := func(m *member) fleetFault {
		return fleetFault{"cutting off " + m.Name, func() error { m.route("add"); return nil }, func() error { m.route("del"); return nil }}
	}
	faults := append(processFaults("the lighthouse", &f.lighthouse.daemon, func() { f.lighthouse.start() }), cutOff(f.lighthouse), cutOff(c.from))
	faults = append(faults, processFaults("the authority", &f.authority, func() { f.serve() })...)
	faults = append(faults, restartIn("restoring a backup", backup), restartIn("moving to PostgreSQL", backup, "--database", url),
		fleetFault{"killing PostgreSQL", func() error { database.Crash(); return nil }, database.Start},
		fleetFault{"pausing PostgreSQL", func() error { return database.Signal(syscall.SIGSTOP) }, func() error { return database.Signal(syscall.SIGCONT) }})

	finishLoad, finishChurn := steadyLoad(t, a, b), c.start()
	c.awaitProgress("the start")
	for _, fault := range faults {
		check(t, fault.begin())
		time.Sleep(time.Second)
		check(t, fault.end())
		ended := time.Now()
		c.awaitProgress(fault.name)
		t.Logf("%s: work went on after %v", fault.name, time.Since(ended).Round(time.Millisecond))
	}
	finishChurn()
	finishLoad()

	holders := map[netip.Prefix]string{}
	for _, c := range c.joined {
		if other := holders[c.Networks()[0]]; other != "" {
			t.Errorf("%s and %s both have %v", other, c.Name(), c.Networks())
		}
		holders[c.Networks()[0]] = c.Name()
	}
	wantOutput(t, f.run("token", "list"), fmt.Sprintf(" %d of 9999 ", len(c.joined)))
	exported := f.run("export")
	for _, c := range c.revoked {
		if !strings.Contains(exported, pki.Fingerprint(c)) {
			t.Errorf("the revocation of %s is lost", c.Name())
		}
	}
	for _, m := range []*member{a, b, f.lighthouse} {
		if m.awaitSerial(f.status().Serial); m.status().Host.BlocklistEntries != len(c.revoked) {
			t.Errorf("%s has %d of %d revocations", m.Name, m.status().Host.BlocklistEntries, len(c.revoked))
		}
	}
	t.Logf("%d joins and %d revocations", len(c.joined), len(c.revoked))
}
