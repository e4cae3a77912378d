package path_test

import (
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
)

func newStory(names ...string) *story {
	s := &story{now: mono.Start, names: names, paths: map[string]*path.Path{}, shown: map[string]string{}}
	s.probes.Record = new(path.Record)
	for _, name := range names {
		s.paths[name] = &path.Path{InUse: name == names[0]}
	}
	return s
}

func TestFullSizeProbeThatWasOnItsWayDisprovesANarrowPath(t *testing.T) {
	s := newStory("used")
	used := s.paths["used"]
	s.round([]string{"used"}, 10*ms)
	s.round([]string{"-used*", "-used*", "-used*", "-used*", "used"}, 10*ms)
	onItsWay := s.probes.NextID()
	s.round([]string{"-used*"}, 100*ms)
	if fault, _ := used.Fault(); fault != path.Narrow {
		t.Fatalf("after four losses the fault is %q", fault)
	}
	if s.probes.Answer(onItsWay, 0, s.now, s.now); used.State(s.now) != path.Active {
		t.Errorf("after the fifth has passed, the path is %v", used.State(s.now))
	}
}

func TestSpareNeedsALongerRunWhereSparesLoseMuch(t *testing.T) {
	for others, enough := range map[string]bool{"other": true, "-other": false} {
		s, m := newStory("used", "other", "spare"), path.Manager{}
		s.paths["used"].Fail(path.Lossy, s.now)
		for range 100 {
			s.round([]string{others, "other"}, ms)
		}
		for range 40 {
			s.round([]string{"spare"}, ms)
		}
		if m.Probes = s.probes; m.Outdoes(s.paths["spare"], s.paths["used"]) != enough {
			t.Errorf("beside rounds of %q, 40 answers in a row are enough: %t", others, !enough)
		}
	}
}

func TestLinksRecordOutlastsAFadingEstimate(t *testing.T) {
	s := newStory("used", "other")
	for range 200 {
		s.round([]string{"-other", "other", "other"}, ms)
	}
	fade := func(seconds int) int {
		for range seconds {
			s.round([]string{"-used", "used", "used"}, 1000*ms)
		}
		return s.probes.OwnProbes()
	}
	if own := fade(22); own <= path.OwnProbes {
		t.Errorf("while spares are known to lose too, a round has %d probes", own)
	}
	if own := fade(60); own != path.OwnProbes {
		t.Errorf("once only the path in use is known to lose, a round has %d probes", own)
	}
}

// Where much is lost, a silence needs more evidence than a loss does. But only a silence ends with the first answer.
func TestASpareThatNeverAnsweredIsNotHeldDownAsLossy(t *testing.T) {
	s := newStory("used", "other", "spare")
	for range 100 {
		s.round([]string{"-other", "other", "used"}, ms)
	}
	spare := s.paths["spare"]
	spare.Fail(path.Silent, s.now)
	s.now = spare.Deadline()
	for spare.State(s.now) != path.Failed {
		s.round([]string{"-spare", "used"}, 300*ms)
	}
	if s.round([]string{"spare"}, ms); spare.State(s.now) == path.Failed {
		fault, _ := spare.Fault()
		t.Errorf("it has answered, and is still held down, as %s", fault)
	}
}
