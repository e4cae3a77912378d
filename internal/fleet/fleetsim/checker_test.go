package fleetsim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Each story goes past what the fleet promises, so the checks must speak. experiments/fleet-mutants plants bugs in the code itself.
func TestTheChecksNoticeWhatIsWrong(t *testing.T) {
	t.Parallel()
	rewindAll := func(w *world, p past) {
		w.powerCut()
		w.office.lose(rewound, p)
		for _, h := range w.hosts {
			h.lose(rewound, p)
		}
		w.startAllBut()
		time.Sleep(recoveryTime)
	}
	for want, story := range map[string]func(*world){
		"revoke server-0 was confirmed": func(w *world) {
			before := w.remember()
			must(0, w.revoke(w.servers[0].daemon.cert()))
			rewindAll(w, before)
			must(0, w.audit())
		},
		"has joined with a spent token": func(w *world) {
			single := must(w.newToken(1, day))
			before := w.remember()
			must(0, w.join(single, false))
			rewindAll(w, before)
			must(0, w.join(single, false))
		},
		"has the name or address of": func(w *world) {
			before := w.remember()
			must(0, w.join(must(w.newToken(1, day)), false))
			rewindAll(w, before)
			must(0, w.join(must(w.newToken(1, day)), false))
		},
		"server-1 admits server-0": func(w *world) {
			lax := w.servers[1]
			stop(lax)
			must(0, w.revoke(w.servers[0].daemon.cert()))
			lax.own.Fleet.AdmitUnconfirmed = true
			w.cutOff(lax)
			lax.start()
			time.Sleep(recoveryTime)
		},
		"a grant takes over": func(w *world) {
			stop(w.candidates...)
			w.mustWork()
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			found := play(t, shapes["two"], 1, story).problems.all
			if !slices.ContainsFunc(found, func(problem string) bool { return strings.Contains(problem, want) }) {
				t.Errorf("they found %q", found)
			}
		})
	}
}
