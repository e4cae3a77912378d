package sim

import (
	"strings"
	"testing"
	"time"

	"laneway/internal/wire"
)

func TestChecksCatchPlantedFaults(t *testing.T) {
	for want, plant := range map[string]func(w *World, f *Flow){
		"twice":        func(w *World, f *Flow) { w.delivered(f.To, f.packet(f.last)) },
		"after packet": func(w *World, f *Flow) { w.delivered(f.To, f.packet(f.last-1)) },
		"wrong peer":   func(w *World, f *Flow) { w.delivered(f.From, f.packet(f.last)) },
		"changed":      func(w *World, f *Flow) { w.delivered(f.To, append(f.packet(f.last), 0)) },
		"nobody sent":  func(w *World, f *Flow) { w.delivered(f.To, []byte{0x45}) },
		"was sent type": func(w *World, f *Flow) {
			w.Net.Send(Datagram{From: f.From.Listen(), To: f.To.Listen(), Data: wire.Header{Type: wire.TypeLaneControl}.Append(nil)})
		},
	} {
		w := New(1, 8)
		a, b := w.AddHost("a"), w.AddHost("b")
		a.Knows(b)
		b.Nebula = true
		w.WatchNebula()
		a.Start()
		b.Start()
		f := w.AddFlow(a, b, time.Millisecond, 100)
		w.Run(20 * time.Millisecond)
		if err := w.Faults(); err != nil {
			t.Fatal(err)
		}
		plant(w, f)
		if err := w.Faults(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
