package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// ZipfOptions describes clients pulling files, each on a new connection. Files
// are chosen by Zipf popularity, have Pareto sizes, and are dealt to the
// servers in turn, so the first server is the busiest.
type ZipfOptions struct {
	Files    int           // default 1,000
	MinSize  int64         // default 64 KiB
	MaxSize  int64         // default 256 MiB
	Parallel int           // pulls in progress per client; default 1
	Think    time.Duration // mean pause between pulls
	Duration time.Duration // no pull starts after this, or after the context ends
	Grace    time.Duration // how long pulls in progress may take after that; default 10 s
	Paired   bool          // the nth client pulls every file from the nth server
	Seed     uint64
}

// PullRecord is the record of one file.
type PullRecord struct {
	Client int           `json:"client"`
	Server int           `json:"server"`
	File   int           `json:"file"`
	At     time.Duration `json:"at_ns"` // its start, from the start of the run
	StreamResult
}

// ZipfResult is the record of many pulls.
type ZipfResult struct {
	Start time.Time `json:"start"`
	// Elapsed, Bytes and Gbit cover the time in which pulls were started, with
	// a share of each pull that ended later.
	Elapsed    time.Duration `json:"elapsed_ns"`
	Bytes      int64         `json:"bytes"`
	Gbit       float64       `json:"gbit_per_s"`
	Completion Percentiles   `json:"completion"`
	Pulls      []PullRecord  `json:"pulls"`
	// Timeline holds the bytes received in each Tick, to within one.
	Timeline []int64 `json:"timeline"`
}

// Err describes the first pull that did not finish byte-exact, if any.
func (r *ZipfResult) Err() error {
	for i := range r.Pulls {
		p := &r.Pulls[i]
		if err := p.Err(); err != nil {
			return fmt.Errorf("client %d pulling file %d from server %d: %w", p.Client, p.File, p.Server, err)
		}
	}
	return nil
}

// fileSize draws from a Pareto distribution of shape 1.1, cut off at MaxSize.
func (o ZipfOptions) fileSize(file int) int64 {
	u := 1 - rand.New(rand.NewPCG(o.Seed, ^uint64(file))).Float64()
	return int64(min(float64(cmp.Or(o.MinSize, 64<<10))*math.Pow(u, -1/1.1), float64(cmp.Or(o.MaxSize, 256<<20))))
}

// Zipf has every client pull files from the servers.
func Zipf(ctx context.Context, clients []Endpoint, servers []netip.AddrPort, o ZipfOptions) (*ZipfResult, error) {
	if len(clients) == 0 || len(servers) == 0 {
		return nil, errors.New("pull files: need at least one client and one server")
	}
	if o.Files < 0 || o.MinSize < 0 || o.MaxSize < 0 || o.Duration < 0 {
		return nil, errors.New("pull files: files, sizes and duration must not be negative")
	}
	r := &ZipfResult{Start: time.Now()}
	starting, stop := context.WithTimeout(ctx, cmp.Or(o.Duration, math.MaxInt64))
	defer stop()
	alive, abandon := withGrace(starting, o.Grace)
	defer abandon()

	records := make([][]PullRecord, len(clients)*max(o.Parallel, 1))
	var wg sync.WaitGroup
	var mu sync.Mutex
	for w := range records {
		wg.Go(func() {
			rng := rand.New(rand.NewPCG(o.Seed, uint64(w)))
			popularity := rand.NewZipf(rng, 1.1, 1, uint64(cmp.Or(o.Files, 1000)-1))
			for starting.Err() == nil {
				file := int(popularity.Uint64())
				p := PullRecord{Client: w % len(clients), Server: file % len(servers), File: file, At: time.Since(r.Start)}
				if o.Paired {
					p.Server = p.Client % len(servers)
				}
				p.StreamResult = Pull(alive, clients[p.Client], servers[p.Server], o.Seed+uint64(file), o.fileSize(file))
				mu.Lock()
				for tick, n := range p.Timeline {
					r.Timeline = addAt(r.Timeline, int(p.At.Round(Tick)/Tick)+tick, n)
				}
				mu.Unlock()
				p.Timeline = nil
				records[w] = append(records[w], p)
				pause := time.Duration(rng.ExpFloat64() * float64(o.Think))
				if p.Error != "" {
					pause += Tick // a refused connection must not fill the record
				}
				Sleep(starting, pause)
			}
		})
	}
	<-starting.Done()
	r.Elapsed = time.Since(r.Start)
	wg.Wait()

	var times []time.Duration
	for _, pulls := range records {
		r.Pulls = append(r.Pulls, pulls...)
		for _, p := range pulls {
			times = append(times, p.Elapsed)
			share := min(max(float64(r.Elapsed-p.At)/float64(p.Elapsed), 0), 1)
			r.Bytes += int64(share * float64(p.Received))
		}
	}
	r.Gbit, r.Completion = gbit(r.Bytes, r.Elapsed), Summarise(times)
	return r, nil
}
