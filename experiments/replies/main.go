// Command replies times large answers to requests between two daemons, with lanes.windows on and off in turn.
// Its argument is the daemon. journal/checks/windows-check.md has the results.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
)

const ms = time.Millisecond

type workload struct {
	name          string
	clients, size int
	think         time.Duration
	// each is how many requests a connection carries.
	each int
}

var workloads = []workload{
	{"1 MB, no pause", 1, 1 << 20, 0, 1 << 30},
	{"1 MB, 300 ms apart", 1, 1 << 20, 300 * ms, 1 << 30},
	{"100 kB, 30 ms apart", 1, 100e3, 30 * ms, 1 << 30},
	{"100 kB files, 8 at once", 8, 100e3, 5 * ms, 1},
	{"20 kB, 300 clients", 300, 20e3, 100 * ms, 1 << 30},
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: replies DAEMON")
	}
	for range 3 {
		for _, path := range []lab.Path{
			{Rate: 2500 * lab.Mbit, Queue: 5 * ms},
			{Rate: lab.Gbit, Delay: 10 * ms, Queue: 20 * ms},
			{Rate: 100 * lab.Mbit, Delay: 2 * ms, Queue: 12 * ms},
		} {
			seed := rand.Uint64()
			for _, on := range []bool{true, false} {
				if err := trial(os.Args[1], path, seed, on); err != nil {
					log.Fatal(err)
				}
			}
		}
	}
}

func trial(binary string, path lab.Path, seed uint64, on bool) (err error) {
	l, err := lab.New(lab.Options{Hosts: 2, Paths: 8, Path: path, Seed: seed})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	for _, h := range l.Hosts {
		if _, err := h.Start(lab.DaemonOptions{Binary: binary, Settings: lab.Settings{"lanes.windows": on}}); err != nil {
			return err
		}
	}
	for _, w := range workloads {
		took, err := w.run(l.Hosts[0], l.Hosts[1])
		if err != nil {
			return err
		}
		n := len(took)
		fmt.Printf("%v, %v | %s | on=%v | %d answers, median %v, 99th %v\n", path.Rate, 2*path.Delay, w.name, on, n, took[n/2], took[n*99/100])
	}
	return nil
}

// run returns the answers' times, in ascending order.
func (w workload) run(client, server *lab.Host) ([]time.Duration, error) {
	var listener net.Listener
	if err := server.Do(func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(server.Overlay, 0).String())
		return err
	}); err != nil {
		return nil, err
	}
	defer listener.Close()
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go w.answer(c)
		}
	}()
	var group errgroup.Group
	took, end := make([][]time.Duration, w.clients), time.Now().Add(3*time.Second)
	for i := range took {
		group.Go(func() error {
			return client.Do(func() (err error) {
				for err == nil && time.Now().Before(end) {
					err = w.ask(listener.Addr(), end, &took[i])
				}
				return err
			})
		})
	}
	err := group.Wait()
	return slices.Sorted(slices.Values(slices.Concat(took...))), err
}

func (w workload) answer(c net.Conn) {
	defer c.Close()
	for b := make([]byte, w.size); ; {
		if _, err := c.Read(b[:1]); err != nil {
			return
		}
		_, _ = c.Write(b) // the next read fails too
	}
}

func (w workload) ask(server net.Addr, end time.Time, took *[]time.Duration) error {
	c, err := net.Dial("tcp", server.String())
	if err != nil {
		return err
	}
	defer c.Close()
	b := make([]byte, w.size)
	for n := 0; n < w.each && time.Now().Before(end); n++ {
		time.Sleep(w.think/2 + rand.N(w.think+1))
		start := time.Now()
		if _, err := c.Write(b[:1]); err != nil {
			return err
		}
		if _, err := io.ReadFull(c, b); err != nil {
			return err
		}
		*took = append(*took, time.Since(start).Round(10*time.Microsecond))
	}
	return nil
}
