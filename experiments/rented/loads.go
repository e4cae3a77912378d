package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// A request is its kind and its size. By UDP it is echoed.
const pull, push, requestLen = 0, 1, 9

// Every stream repeats a block, whose length no buffer's divides.
const blockLen = 1<<18 - 5

var (
	blocks = bytes.Repeat(traffic.Expected(1, blockLen), 2)
	pushed atomic.Int64
)

type load struct {
	hosts int
	run   func(*site)
}

var loads = map[string]load{
	"pull1": {1, bulk(pull, 1)}, "pull8": {1, bulk(pull, 8)}, "push1": {1, bulk(push, 1)}, "push8": {1, bulk(push, 8)},
	"short": {1, short}, "pull1000": {1, atOnce(pull, 1000, 256<<10)}, "push1000": {1, atOnce(push, 1000, 256<<10)},
	"long-pull1000": {1, bulk(pull, 1000)}, "long-push1000": {1, bulk(push, 1000)},
	"file": {1, atOnce(pull, 1, 32<<20)}, "upload": {1, atOnce(push, 1, 32<<20)},
	"pull-crowd": {100, atOnce(pull, 2, 1<<20)}, "push-crowd": {100, atOnce(push, 2, 1<<20)},
	"pull-30": {30, atOnce(pull, 4, 2<<20)}, "push-30": {30, atOnce(push, 4, 2<<20)},
	"echo1": {1, echo(1)}, "echo256": {1, echo(256)},
}

func send(w io.Writer, size int64) (err error) {
	for ; size > 0 && err == nil; size -= blockLen {
		_, err = w.Write(blocks[:min(size, blockLen)])
	}
	return err
}

func receive(r io.Reader, size int64, count *atomic.Int64) error {
	buf := make([]byte, min(size, 128<<10))
	for got := int64(0); got < size; {
		n, err := r.Read(buf)
		if !bytes.Equal(buf[:n], blocks[got%blockLen:][:n]) {
			panic("a byte is wrong")
		}
		if got += int64(n); count != nil {
			count.Add(int64(n))
		}
		if err != nil && got < size {
			return err
		}
	}
	return nil
}

func serve(h *lab.Host) {
	l, u := must(h.Listen(serverPort)), must(h.ListenUDP(serverPort))
	check(u.SetReadBuffer(4 << 20))
	go func() {
		for buf := make([]byte, 2000); ; {
			n, from, err := u.ReadFromUDPAddrPort(buf)
			check(err)
			_, _ = u.WriteToUDPAddrPort(buf[:n], from) // the client counts losses
		}
	}()
	go func() {
		for {
			go answer(must(l.Accept()))
		}
	}()
}

// answer leaves it to the client to report a failure.
func answer(c net.Conn) {
	defer c.Close()
	var request [requestLen]byte
	if _, err := io.ReadFull(c, request[:]); err != nil {
		return
	}
	if size := int64(binary.BigEndian.Uint64(request[1:])); request[0] == pull {
		_ = send(c, size)
	} else if receive(c, size, &pushed) == nil {
		_ = send(c, 1)
	}
}

func move(d dial, kind byte, size int64, pulled *atomic.Int64) error {
	c, err := d()
	if err != nil {
		return err
	}
	defer c.Close()
	return moveOn(c, kind, size, pulled)
}

func moveOn(c io.ReadWriter, kind byte, size int64, pulled *atomic.Int64) error {
	if _, err := c.Write(binary.BigEndian.AppendUint64([]byte{kind}, uint64(size))); err != nil {
		return err
	}
	if _, byUDP := c.(datagrams); byUDP {
		_, err := c.Read(make([]byte, 100))
		return err
	}
	if kind == pull {
		return receive(c, size, pulled)
	}
	if err := send(c, size); err != nil {
		return err
	}
	return receive(c, 1, nil)
}

// bulk times endless transfers for 4 s after the first 2.
func bulk(kind byte, transfers int) func(*site) {
	return func(s *site) {
		const window = 4 * time.Second
		count := &pushed
		if kind == pull {
			count = new(atomic.Int64)
		}
		for range transfers {
			c := must(s.dials[0]())
			defer c.Close()
			go moveOn(c, kind, math.MaxInt64, count) //nolint:errcheck // until it is closed
		}
		time.Sleep(window / 2)
		before, cpu := count.Load(), s.cpu()
		time.Sleep(window)
		bits := 8 * float64(count.Load()-before)
		s.figures["Mbit/s"], s.figures["Gbit/CPU-s"] = bits/1e6/window.Seconds(), bits/1e9/(s.cpu()-cpu)
	}
}

// together runs workers on each client, and notes how long their tasks took, and how many failed.
func (s *site) together(workers int, work func(d dial, timed func(task func() error))) (done int, took time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	var times []time.Duration
	s.figures["failed"] = 0
	timed := func(task func() error) {
		began := time.Now()
		err := task()
		mu.Lock()
		defer mu.Unlock()
		if times = append(times, time.Since(began)); err != nil {
			s.figures["failed"]++
		}
	}
	began := time.Now()
	for _, d := range s.dials {
		for range workers {
			all.Go(func() { work(d, timed) })
		}
	}
	all.Wait()
	p := traffic.Summarise(times)
	s.figures["p50-ms"], s.figures["p99-ms"] = p.P50.Seconds()*1000, p.P99.Seconds()*1000
	return len(times), time.Since(began)
}

// short has 16 workers fetch 1 kB by one connection after another.
func short(s *site) {
	until := time.Now().Add(4 * time.Second)
	done, took := s.together(16, func(d dial, timed func(func() error)) {
		for time.Now().Before(until) {
			timed(func() error { return move(d, pull, 1000, nil) })
		}
	})
	s.figures["calls/s"] = float64(done) / took.Seconds()
}

func atOnce(kind byte, transfers int, size int64) func(*site) {
	return func(s *site) {
		done, took := s.together(transfers, func(d dial, timed func(func() error)) {
			timed(func() error { return move(d, kind, size, nil) })
		})
		s.figures["s"], s.figures["Mbit/s"] = took.Seconds(), 8*float64(done)*float64(size)/1e6/took.Seconds()
	}
}

// echo keeps so many datagrams of 1,200 bytes on their way.
func echo(window int) func(*site) {
	return func(s *site) {
		c, buf := must(s.dials[0]()), make([]byte, 2000)
		defer c.Close()
		answers, began := 0, time.Now()
		for owed := window; time.Since(began) < 3*time.Second; answers++ {
			for ; owed > 0; owed-- {
				must(c.Write(blocks[:1200]))
			}
			n, err := c.Read(buf)
			if owed = 1; err != nil {
				owed = window
			} else if !bytes.Equal(buf[:n], blocks[:1200]) {
				panic("a byte is wrong")
			}
		}
		s.figures["echoes/s"] = float64(answers) / time.Since(began).Seconds()
	}
}
