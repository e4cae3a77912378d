package sim_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"laneway/internal/handover"
	"laneway/internal/sim"
)

// BenchmarkUpgrade times each step of a hub's pause, for one peer that pings it.
func BenchmarkUpgrade(b *testing.B) {
	const peers = 2000
	w := sim.New(1, 8)
	hub := w.AddHost("hub")
	hub.Start()
	for i := range peers {
		h := w.AddHost(fmt.Sprint("peer", i))
		h.Knows(hub)
		h.Start()
		w.AddFlow(h, hub, second, 100)
		w.After(2*second, func() { w.AddFlow(hub, h, second, 100) })
	}
	w.Run(4 * second)
	took := map[string]time.Duration{}
	step := func(name string, do func() error) {
		start := time.Now()
		if err := do(); err != nil {
			b.Fatal(err)
		}
		took[name] += time.Since(start)
	}
	for b.Loop() {
		m, stream := handover.Message{Step: handover.StepState}, handover.NewStream(new(bytes.Buffer))
		step("save", func() error { m.State = hub.Save(); return nil })
		step("encode", func() error { return stream.Send(m) })
		step("decode", func() (err error) { m, err = stream.Expect(m.Step); return err })
		step("inherit", func() error { return hub.Inherit(m.State, 0) })
		w.Run(ms)
	}
	for name, sum := range took {
		b.ReportMetric(float64(sum.Microseconds())/float64(b.N*peers), "µs-"+name+"/peer")
	}
}
