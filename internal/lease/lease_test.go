package lease

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/timer"
)

const rate = 1e9

var groups = []string{"a"}

// site is nodes on a virtual clock. A hungry one uses all that it is allowed.
type site struct {
	*testing.T
	random         *rand.Rand
	timers         timer.Queue
	now            mono.Time
	wall           time.Time // at mono.Start
	rules          config.SiteCaps
	dealers, hosts []*host
	// A message takes delay, and up to jitter more. It may be lost, or come twice.
	delay, jitter time.Duration
	loss          float64
}

type host struct {
	*site
	addr netip.Addr
	node *Node // nil while it is off
	wake *timer.Timer
	// Its monotonic clock is ahead by so much, and its wall clock by skew. It hears only those of its side.
	ahead, skew time.Duration
	side        int

	hungry, capped bool
	allowed, bytes float64
	counted        mono.Time
}

func newSite(t *testing.T, seed uint64, dealers, hosts int, caps ...config.SiteCap) *site {
	s := &site{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: mono.Start, delay: 10 * time.Millisecond}
	if caps == nil {
		caps = []config.SiteCap{{From: "a", To: "b", Rate: rate}}
	}
	s.rules = config.SiteCaps{Caps: caps, Hosts: map[string]int{"a": hosts}}
	for i := range dealers + hosts {
		h := &host{site: s, addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), ahead: s.upTo(time.Hour)}
		if h.wake = s.timers.New(func(mono.Time) { h.tick() }); i < dealers {
			s.dealers, s.rules.Dealers = append(s.dealers, h), append(s.rules.Dealers, h.addr)
		} else {
			s.hosts = append(s.hosts, h)
		}
	}
	for _, h := range s.all() {
		s.after(s.upTo(idlePeriod), h.start)
	}
	return s
}

func (s *site) all() []*host { return slices.Concat(s.dealers, s.hosts) }
func (s *site) upTo(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d) + 1))
}

func (s *site) after(d time.Duration, do func()) {
	s.timers.New(func(mono.Time) { do() }).Set(s.now.Add(d))
}

func (h *host) clock() mono.Time { return h.now.Add(h.ahead) }

func (h *host) start() {
	h.stop()
	h.node = New(Options{Send: h.send, Limits: h.limits, Run: h.random.Uint32(), Wall: func() time.Time {
		return h.wall.Add(h.now.Sub(mono.Start) + h.skew)
	}}, h.clock())
	own := groups
	if slices.Contains(h.dealers, h) {
		own = nil
	}
	h.node.Reload(h.rules, []netip.Addr{h.addr}, own, h.clock())
	h.tick()
}

func (h *host) stop() {
	h.SetRate(0, 0)
	h.node = nil
}

func (h *host) tick() {
	if h.node != nil {
		h.wake.Set(h.node.Tick(h.clock()).Add(-h.ahead))
	}
}

func (h *host) limits(sites []shape.Site) []Limit {
	h.capped = len(sites) > 0
	return []Limit{h}[:len(sites)]
}

func (h *host) SetRate(bits float64, _ mono.Time) {
	if h.hungry {
		h.bytes += h.allowed / 8 * h.now.Sub(h.counted).Seconds()
	}
	h.allowed, h.counted = bits, h.now
}

func (h *host) Usage(bool) shape.Usage {
	h.SetRate(h.allowed, 0)
	u := shape.Usage{Bytes: int(h.bytes), Waited: h.hungry}
	if h.bytes = 0; h.hungry {
		u.Backlog = 100e3
	}
	return u
}

func (h *host) send(to netip.Addr, body []byte) {
	i := int(to.As4()[2])<<8 | int(to.As4()[3])
	peer := h.dealers[min(i, len(h.dealers)-1)]
	if i >= len(h.dealers) {
		peer = h.hosts[i-len(h.dealers)]
	}
	for range 1 + int(h.random.Float64()+h.loss) {
		if peer.side != h.side || h.random.Float64() < h.loss {
			continue
		}
		h.after(h.delay+h.upTo(h.jitter), func() {
			if peer.node != nil {
				peer.node.Handle(h.addr, groups, body, peer.clock())
				peer.tick()
			}
		})
	}
}

// sums returns the shares of the rate that all hosts are allowed, and the hungry ones.
func (s *site) sums() (all, hungry float64) {
	for _, h := range s.hosts {
		if all += h.allowed / rate; h.hungry {
			hungry += h.allowed / rate
		}
	}
	return all, hungry
}

// run fails if the hosts are ever allowed more than the rate together, or one nothing.
func (s *site) run(d time.Duration) {
	s.Helper()
	for end := s.now.Add(d); s.now < end; s.timers.Run(s.now) {
		if all, _ := s.sums(); all > 1.0001 {
			s.Fatalf("at %v they may send %.2f%% of the cap", s.now.Sub(mono.Start), 100*all)
		}
		s.now = min(s.timers.Deadline(), end)
	}
	for _, h := range s.hosts {
		if h.node != nil && h.capped && h.allowed <= 0 {
			s.Fatalf("%v may send nothing", h.addr)
		}
	}
}

func (s *site) wantHungry(least, most float64, when string) {
	s.Helper()
	if _, got := s.sums(); got < least || got > most {
		s.Errorf("%s the busy hosts may send %.1f%% of the cap", when, 100*got)
	}
}

func TestNoFaultLiftsACap(t *testing.T) {
	for seed := range uint64(30) {
		s := newSite(t, seed, 1+int(seed%3), 2+int(seed%5))
		for range 60 {
			h := s.all()[s.random.IntN(len(s.all()))]
			switch s.random.IntN(8) {
			case 0:
				h.stop()
			case 1, 2:
				s.after(0, h.start)
			case 3:
				h.side = s.random.IntN(3)
			case 4:
				s.loss, s.jitter = s.random.Float64()/3, s.upTo(2*time.Second)
			case 5:
				s.loss, s.jitter = 0, 0
			default:
				h.hungry = !h.hungry
			}
			s.run(s.upTo(2 * time.Second))
			if seed < 6 && s.random.IntN(30) == 0 {
				s.run(Absence + s.upTo(2*absenceMargin))
			}
		}
		s.loss, s.jitter, s.hosts[0].hungry = 0, 0, true
		for _, h := range s.all() {
			h.side = 0
			h.start()
		}
		s.run(5 * time.Second)
		s.wantHungry(0.95, 1, "after the faults")
	}
}

func TestOneHostOrThreeHundredFillACapInTwoSeconds(t *testing.T) {
	s := newSite(t, 1, 3, 300)
	s.run(longestLoan + time.Second)
	s.hosts[0].hungry = true
	s.run(2 * time.Second)
	s.wantHungry(0.95, 1, "with one")
	s.dealers[0].stop()
	s.run(2 * time.Second)
	s.wantHungry(0.9, 1, "as a dealer is killed")
	s.dealers[0].start()
	for range 100 {
		s.run(100 * time.Millisecond)
		s.wantHungry(0.9, 1, "as it returns")
	}
	for _, h := range s.hosts {
		h.hungry = true
	}
	s.run(2 * time.Second)
	if s.wantHungry(0.95, 1, "with all"); s.hosts[0].allowed > 1.1*s.hosts[299].allowed {
		t.Errorf("the first has %.0f, and the last %.0f", s.hosts[0].allowed, s.hosts[299].allowed)
	}
}

// Hosts that wait for a core are as late.
func TestLateRenewalsKeepACapFull(t *testing.T) {
	s := newSite(t, 1, 2, 50)
	s.jitter, s.hosts[0].hungry = 150*time.Millisecond, true
	s.run(6 * time.Second)
	var mean float64
	for range 50 {
		s.run(100 * time.Millisecond)
		_, hungry := s.sums()
		mean += hungry / 50
	}
	if t.Logf("%.0f%%", 100*mean); mean < 0.9 {
		t.Errorf("the busy host may send %.0f%% of the cap", 100*mean)
	}
}

func TestADistantDealerDealsAWholeCap(t *testing.T) {
	s := newSite(t, 1, 1, 10)
	s.delay, s.hosts[0].hungry = 150*time.Millisecond, true
	s.run(5 * time.Second)
	for range 20 {
		s.run(100 * time.Millisecond)
		s.wantHungry(0.9, 1, "at a round trip of 300 ms")
	}
}

func TestTheSharesOfHostsThatAreOffComeBackAfterAnAbsence(t *testing.T) {
	s := newSite(t, 1, 2, 4)
	s.hosts[0].hungry = true
	s.run(5 * time.Second)
	s.hosts[2].stop()
	s.hosts[3].side, s.hosts[3].hungry = 1, true
	s.run(Absence - time.Minute)
	s.wantHungry(0.72, 0.75, "at first")
	s.run(2 * time.Minute)
	s.wantHungry(0.93, 1, "later")
	s.hosts[3].side = 0
	s.hosts[2].start()
	s.run(4 * time.Second)
	s.wantHungry(0.95, 1, "once they are back")
}

// The clocks of Berlin show 02:00 to 03:00 twice that night.
func TestASchedulesCapFollowsDaylightSavingAndClockChanges(t *testing.T) {
	early := config.Schedule{{Days: 1 << time.Sunday, From: 2 * 60, To: 2*60 + 30, Zone: "Europe/Berlin"}}
	s := newSite(t, 1, 2, 10, config.SiteCap{From: "a", To: "b", Rate: rate / 4, Schedule: early}, config.SiteCap{From: "a", To: "b", Rate: rate})
	s.wall, s.hosts[0].hungry = time.Date(2027, time.October, 31, 0, 59, 50, 0, time.UTC), true
	s.run(9 * time.Second)
	s.wantHungry(0.95, 1, "at 02:59, summer time,")
	s.run(4 * time.Second)
	s.wantHungry(0.23, 0.25, "at 02:00, winter time,")

	s.hosts[0].skew, s.dealers[0].skew = 12*time.Hour, -12*time.Hour
	s.run(4 * time.Second)
	s.wantHungry(0.23, 0.33, "with the busy host's clock wrong") // it errs by its own share alone
	for _, h := range s.all() {
		h.skew = time.Hour
	}
	s.run(4 * time.Second)
	s.wantHungry(0.95, 1, "with every clock set an hour on")
}

func TestADealerAnswersOnlyTheHostsOfACapsGroup(t *testing.T) {
	s := newSite(t, 1, 1, 1)
	s.run(time.Second)
	d, answers := s.dealers[0], 0
	d.node.Send = func(netip.Addr, []byte) { answers++ }
	body := encode(kindRequest, request{Cap: idOf(shape.Site{From: "a", To: "b"}), Wants: rate})
	d.node.Handle(netip.IPv6Loopback(), []string{"b"}, body, d.clock())
	if d.node.Handle(netip.IPv6Loopback(), groups, body, d.clock()); answers != 1 {
		t.Errorf("%d answers", answers)
	}
}

func FuzzHandle(f *testing.F) {
	id := idOf(shape.Site{From: "a", To: "b"})
	f.Add(encode(kindRequest, request{Cap: id, Lends: 1 << 63, For: time.Hour, Wants: 1 << 63, Waits: true}))
	f.Add(encode(kindGrant, grant{Cap: id, Sent: mono.Start, Rate: 1 << 63}))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newSite(t, 1, 1, 2)
		s.run(3 * time.Second)
		s.dealers[0].node.Handle(s.hosts[0].addr, groups, body, s.dealers[0].clock())
		h := s.hosts[0]
		h.node.Handle(s.dealers[0].addr, nil, body, h.clock())
		if h.tick(); !(h.allowed > 0 && h.allowed <= rate) {
			t.Errorf("it may send %v", h.allowed)
		}
	})
}

func TestBusyHostsKeepTheirOwnSharesWhileTheirDealerStalls(t *testing.T) {
	s := newSite(t, 1, 1, 20)
	for _, h := range s.hosts {
		h.hungry = true
	}
	s.run(longestLoan + 2*time.Second)
	s.dealers[0].side = 1
	for range 30 {
		s.run(100 * time.Millisecond)
		s.wantHungry(0.95, 1.0001, "with no answer")
	}
}
