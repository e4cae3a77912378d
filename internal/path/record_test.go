package path

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"
	"unsafe"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

func TestLossRateIsThatOfTheLatestDatagrams(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, rate := range []float64{0, 0.001, 0.01, 0.04} {
		var l Loss
		var fates []int
		for range 5000 {
			lost := 0
			if rng.Float64() < rate {
				lost = 1
			}
			l.Add(lost, 1-lost)
			fates = append(fates[max(0, len(fates)-rateWindow+1):], lost)
			want := 0.0
			for _, lost := range fates {
				want += float64(lost) / float64(max(len(fates), minRateSample))
			}
			if math.Abs(l.Rate()-want) > 1e-9 {
				t.Fatalf("at a rate of %v it reads %v, want %v", rate, l.Rate(), want)
			}
		}
	}
}

// A link that is tried without end must not pass by luck, and must pass soon after its loss ends.
func TestComparisonOutlastsLuckAndFollowsAChange(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct{ reference, loss float64 }{{0, 0.08}, {0, 0.5}, {0.03, 0.2}} {
		var l Loss
		sample := func(loss float64) Comparison {
			if rng.Float64() < loss {
				l.Add(1, 0)
			} else {
				l.Add(0, 1)
			}
			return l.Against(c.reference)
		}
		for i := range 50000 {
			if sample(c.loss) == AsGood {
				t.Fatalf("%v passes for %v after %d probes", c.loss, c.reference, i)
			}
		}
		for i := 0; sample(c.reference) != AsGood; i++ {
			if i == 1000 {
				t.Fatalf("%v does not pass for itself", c.reference)
			}
		}
	}
}

func TestRecordIsBoundedAndSmallOnceIdle(t *testing.T) {
	var r Record
	now := mono.Start
	route := func(i int) underlay.Path {
		return underlay.Path{Port: i, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 4242)}
	}
	base := &Path{Route: route(0)}
	r.Assign(0, base.Route)
	for i := 1; i < 5000; i++ {
		now = now.Add(time.Millisecond)
		r.Arrived(base, 0, 1, now)
		r.Arrived(&Path{Route: route(i)}, 0, 1, now)
	}
	if len(r.paths) > maxRecordedPaths || len(r.links) > maxRecordedLinks || r.Path(base.Route).Loss.arrivals[0] != 4999 {
		t.Errorf("it holds %d paths and %d links, and %+v of the one in use", len(r.paths), len(r.links), r.Path(base.Route))
	}
	r.Leave(route(1), Lossy, now)
	if r.Trim(time.Minute, now); len(r.paths) != 2 || r.Path(route(1)).LeftFor(time.Minute, now) != Lossy {
		t.Errorf("%d paths are kept, want the one in use and the one that was left", len(r.paths))
	}
	if r.Trim(time.Minute, now.Add(time.Minute)); cap(r.paths) != 1 {
		t.Errorf("there is still room for %d paths", cap(r.paths))
	}
	if size := unsafe.Sizeof(r) + 2*unsafe.Sizeof(History{}) + unsafe.Sizeof(MTU{}) + unsafe.Sizeof(base.Route); size > 1024 {
		t.Errorf("an idle peer's record takes %d bytes", size)
	} else {
		t.Logf("an idle peer's record takes %d bytes", size)
	}
}

// prober sends probes a tenth of a second apart.
type prober struct {
	Probes
	now mono.Time
}

func newProber() *prober { return &prober{Probes{Record: new(Record)}, mono.Start} }

// send sends one for each letter. An a is answered at once, a q after a queue, and an x never. P ends a proof.
func (pr *prober) send(p *Path, fates string) {
	for _, fate := range fates {
		id, arrived := pr.NextID(), pr.now
		pr.Add(Probe{Path: p, Sent: pr.now, Left: pr.now, Long: fate == 'P', Proof: fate == 'P'})
		if fate == 'q' {
			arrived = arrived.Add(2 * StandingQueue)
		}
		if fate != 'x' {
			pr.Answer(id, 0, arrived, arrived)
		}
		pr.now = pr.now.Add(100 * time.Millisecond)
		pr.Expire(pr.now)
	}
}

func onPort(port int) *Path { return &Path{Route: underlay.Path{Port: port}} }

// Probing often stops at a loss, so that no later answer shows it.
func TestLossThatEndsARunIsOnRecordOnce(t *testing.T) {
	pr, flapping := newProber(), onPort(1)
	pr.send(flapping, "ax")
	for _, p := range []*Path{onPort(2), flapping} {
		pr.send(p, "a")
		if lost := pr.Record.Path(flapping.Route).Loss.losses; lost != 1 {
			t.Errorf("after an answer on port %d, %d losses are on record", p.Route.Port, lost)
		}
	}
}

func TestOneCleanPathAmongLossyOnesSetsTheTolerance(t *testing.T) {
	pr, clean := newProber(), onPort(0)
	for port := range 20 {
		pr.send(onPort(1+port), "axa")
	}
	if pr.send(clean, strings.Repeat("a", screenRun)); pr.Tolerance() != tolerance(pr.usual) || pr.usual < FairLoss {
		t.Errorf("a short run lowers the tolerance to %v", pr.Tolerance())
	}
	clean.InUse = true // so that its answers do not lower the mean
	if pr.send(clean, strings.Repeat("a", 50)); pr.Tolerance() != FairLoss {
		t.Errorf("beside a clean path the tolerance is %v", pr.Tolerance())
	}
	if pr.send(clean, "q"); pr.Tolerance() != tolerance(pr.usual) || pr.usual < FairLoss {
		t.Errorf("beside a queue the tolerance is %v", pr.Tolerance())
	}
}

func TestOneRunDoesNotProveAPathWithLossesOnRecord(t *testing.T) {
	proof := strings.Repeat("a", ProofRun) + "P"
	for fates, want := range map[string]bool{"aaaa" + proof: true, "axax" + proof: false, "axax" + strings.Repeat(proof, 3): true} {
		pr, p := newProber(), onPort(1)
		if pr.send(p, fates); p.Proved(pr.now) != want {
			t.Errorf("after %s it is proved: %t", fates, !want)
		}
	}
}
