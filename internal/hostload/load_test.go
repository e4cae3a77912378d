package hostload

import (
	"testing"
	"time"
)

func TestALightHostIsMeasuredRarelyUnlessAsked(t *testing.T) {
	readings := 0
	g := &Gauge{socketDrops: func() uint64 { readings++; return 0 }, supers: func() (count, bytes uint64) { return 0, 0 }}
	g.SetLinks(nil)
	g.step(idleCPU, 0)
	g.before.at, g.before.cost = g.before.at.Add(-2*period), time.Minute
	if g.step(idleCPU, 0); readings != 1 {
		t.Errorf("%d readings before the first was paid for", readings)
	}
	if g.Refresh(); readings != 2 || g.latest.Load() == nil {
		t.Errorf("%d readings once it was asked", readings)
	}
	g.before.at, g.before.cost = g.before.at.Add(-maxPeriod), time.Minute
	if g.step(idleCPU, 0); readings != 3 {
		t.Errorf("%d readings after the longest wait", readings)
	}
	g.before.waited += time.Hour // whatever this machine's load
	g.step(0, 0)
	if g.Refresh(); readings != 3 || g.latest.Load() != nil {
		t.Errorf("%d readings of an idle host", readings)
	}
}

func TestAStarvedHostDoesNotPassForIdle(t *testing.T) {
	g := &Gauge{socketDrops: func() uint64 { return 0 }, supers: func() (count, bytes uint64) { return 0, 0 }}
	g.SetLinks(nil)
	if g.step(0, lateTick); g.before == nil {
		t.Fatal("one whose timer is late is not measured")
	}
	g.before.at, g.before.waited = g.before.at.Add(-maxPeriod), g.before.waited-time.Hour
	if g.step(0, 0); g.Load().CPUWait < 1 {
		t.Errorf("one that has only waited has %+v", g.Load())
	}
}

func TestAStepIsNeededOnlyToMeasureOrToRest(t *testing.T) {
	var g Gauge
	if g.needsStep(0, 0) || !g.needsStep(idleCPU, 0) || !g.needsStep(0, lateTick) {
		t.Error("a gauge at rest must wake when the daemon is busy or late, and only then")
	}
	g.before = &reading{at: time.Now().Add(time.Hour)}
	if g.needsStep(idleCPU, 0) || !g.needsStep(0, 0) {
		t.Error("before its next reading is due, a gauge must wake only to rest")
	}
	if g.before.at = time.Now().Add(-maxPeriod); !g.needsStep(idleCPU, 0) {
		t.Error("a reading that is due is not taken")
	}
}
