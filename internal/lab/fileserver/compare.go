package fileserver

import (
	"testing"
	"time"

	"laneway/internal/lab"
)

// Lossy returns r at a round trip of 40 ms, with 0.2% of packets lost each way.
func (r Trial) Lossy() Trial {
	r.Path.Delay, r.Path.Loss = 20*time.Millisecond, 0.002
	return r
}

// Striped returns r with lanes.stripe set.
func (r Trial) Striped() Trial {
	r.Daemon.Settings = lab.Settings{"lanes.stripe": true}
	return r
}

// Check runs r, and requires correct copies that came over several paths at once.
func (r Trial) Check(t *testing.T) {
	if r.measure(t).Paths < 2 {
		t.Error("the copies kept to one path")
	}
}

// Compare logs r's figures with no tunnel, Nebula, Laneway and Striped, with CUBIC and BBR, as it is and Lossy.
// Each run is a subtest, whose body is handed to wrap.
func (r Trial) Compare(t *testing.T, nebula lab.DaemonOptions, wrap func(*testing.T, func(*testing.T))) {
	for network, r := range map[string]Trial{"clean": r, "lossy": r.Lossy()} {
		for _, congestion := range []string{"cubic", "bbr"} {
			for tunnel, daemon := range map[string]lab.DaemonOptions{"bare": {}, "nebula": nebula, "laneway": r.Daemon, "striped": r.Striped().Daemon} {
				r := r
				r.Daemon, r.Congestion = daemon, congestion
				t.Run(network+"-"+congestion+"/"+tunnel, func(t *testing.T) {
					t.Parallel()
					wrap(t, func(t *testing.T) { r.measure(t) })
				})
			}
		}
	}
}

func (r Trial) measure(t *testing.T) Result {
	result, err := r.Run(t.Context(), t)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%s: %v", t.Name(), result)
	return result
}
