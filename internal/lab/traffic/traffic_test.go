package traffic

import (
	"context"
	"encoding/json"
	"io"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var (
	loop4 = Endpoint{Addr: netip.MustParseAddr("127.0.0.1")}
	loop6 = Endpoint{Addr: netip.IPv6Loopback()}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestPeriodIsPrime(t *testing.T) {
	if !big.NewInt(period).ProbablyPrime(0) {
		t.Fatal("the pattern's period has a factor")
	}
}

func TestAnyWrongByteIsFound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed, size := rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 3*period).Draw(t, "size")
		from := rapid.IntRange(0, size-1).Draw(t, "from")
		b := Expected(seed, size)[from:]
		if i := firstWrong(seed, int64(from), b); i != -1 {
			t.Fatalf("clean stream wrong at %d", i)
		}
		at := rapid.IntRange(0, len(b)-1).Draw(t, "at")
		b[at] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if i := firstWrong(seed, int64(from), b); i != at {
			t.Fatalf("found %d, want %d", i, at)
		}
	})
}

func TestBulk(t *testing.T) {
	for name, o := range map[string]BulkOptions{
		"by size": {Streams: 3, Bytes: 3<<20 + 1},
		"reverse": {Streams: 2, Bytes: 1 << 20, Reverse: true, Congestion: "reno"},
		"by time": {Streams: 2, Duration: 200 * time.Millisecond, Rate: 50e6},
	} {
		t.Run(name, func(t *testing.T) {
			r := must(Bulk(t.Context(), loop6, loop6, o))
			if r.Err() != nil || r.Streams[0].Received == 0 || (o.Bytes > 0 && r.Bytes != o.Bytes*int64(o.Streams)) {
				t.Fatalf("%v: %s", r.Err(), must(json.Marshal(r)))
			}
		})
	}
}

func TestBulkCutShortIsAnError(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if r := must(Bulk(ctx, loop4, loop4, BulkOptions{Bytes: 1 << 40, Rate: 1e6})); r.Err() == nil {
		t.Fatal("an unfinished transfer passed")
	}
}

// faultyServer answers one pull by running send.
func faultyServer(t *testing.T, send func(io.Writer)) netip.AddrPort {
	ln := must(loop4.listenTCP(0, ""))
	t.Cleanup(func() { _ = ln.Close() })
	go func() {
		c := must(ln.Accept())
		must(io.ReadFull(c, make([]byte, 17)))
		send(c)
		_ = c.Close()
	}()
	return ln.Addr().(*net.TCPAddr).AddrPort()
}

func TestPullCatchesPlantedFaults(t *testing.T) {
	const size = 300_000
	good := Expected(7, size+1400)
	for name, c := range map[string]struct {
		sent []byte
		want string
	}{
		"flipped bit":      {slices.Concat(good[:200_000], []byte{good[200_000] ^ 4}, good[200_001:size]), "byte 200000 is wrong"},
		"missing segment":  {slices.Concat(good[:1400], good[2800:]), "is wrong"},
		"repeated segment": {slices.Concat(good[:1400], good[:size-1400]), "is wrong"},
		"swapped segments": {slices.Concat(good[1400:2800], good[:1400], good[2800:size]), "is wrong"},
		"another stream":   {Expected(8, size), "is wrong"},
		"cut short":        {good[:size-1], "received 299999 bytes of 300000"},
		"too long":         {good[:size+1], "received 300001 bytes of 300000"},
	} {
		r := Pull(t.Context(), loop4, faultyServer(t, func(w io.Writer) { _, _ = w.Write(c.sent) }), 7, size)
		if !strings.Contains(errorText(r.Err()), c.want) {
			t.Errorf("%s: got %v, want %q", name, r.Err(), c.want)
		}
	}
}

func TestPullSeesAStallThatNeverEnds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
	defer cancel()
	r := Pull(ctx, loop4, faultyServer(t, func(w io.Writer) {
		_, _ = w.Write(Expected(1, 10))
		<-t.Context().Done()
	}), 1, 20)
	if r.Err() == nil || len(r.Long) == 0 {
		t.Fatalf("missed the stall: %+v", r)
	}
}

func TestZipfAndLatency(t *testing.T) {
	s := must(Serve(loop4, 0, ""))
	defer s.Close()
	z := must(Zipf(t.Context(), []Endpoint{loop4, loop4}, []netip.AddrPort{s.Addr},
		ZipfOptions{MinSize: 1000, MaxSize: 1 << 20, Think: time.Millisecond, Duration: 200 * time.Millisecond}))
	if z.Err() != nil || z.Completion.Count == 0 {
		t.Errorf("%d pulls: %v", z.Completion.Count, z.Err())
	}
	if l := must(Latency(t.Context(), loop4, s.Addr, LatencyOptions{Count: 50})); l.Count != 50 || l.Error != "" {
		t.Errorf("latency: %+v", l)
	}
}

func TestLatencyCatchesAWrongReply(t *testing.T) {
	server := faultyServer(t, func(w io.Writer) {
		_, _ = w.Write(make([]byte, 64))
		<-t.Context().Done()
	})
	if l := must(Latency(t.Context(), loop4, server, LatencyOptions{Count: 1})); !strings.Contains(l.Error, "differs") {
		t.Fatalf("%+v", l)
	}
}

func TestSummarise(t *testing.T) {
	var samples []time.Duration
	for i := range 200 {
		samples = append(samples, time.Duration(200-i))
	}
	if got, want := Summarise(samples), (Percentiles{Count: 200, Min: 1, P50: 100, P90: 180, P99: 198, Max: 200}); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestPing(t *testing.T) {
	for _, e := range []Endpoint{loop4, loop6} {
		if r := must(Ping(t.Context(), e, e.Addr, PingOptions{Count: 5})); r.Received != 5 || r.Duplicates+r.Corrupt != 0 {
			t.Errorf("%v: %+v", e.Addr, r)
		}
	}
}

func TestPingCatchesPlantedFaults(t *testing.T) {
	p := pinger{tag: 1, size: 56, start: time.Now(), seen: map[uint64]bool{}}
	damaged := p.payload(1)
	damaged[55]++
	for _, b := range [][]byte{p.payload(0), p.payload(0), damaged, make([]byte, 56)} {
		p.check(b)
	}
	if r := p.finish(3, 0); r.Received != 1 || r.Duplicates != 1 || r.Corrupt != 1 {
		t.Fatalf("%+v", r)
	}
}

func BenchmarkBulk(b *testing.B) {
	for name, streams := range map[string]int{"1": 1, "8": 8} {
		b.Run(name, func(b *testing.B) {
			b.ReportMetric(must(Bulk(b.Context(), loop4, loop4, BulkOptions{Streams: streams, Duration: 2 * time.Second, Congestion: "cubic"})).Gbit, "Gbit/s")
		})
	}
}
