package demo_test

import (
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/demo"
)

func TestDemoPlaysEveryAct(t *testing.T) {
	binary, err := binaries.Laneway()
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := demo.Run(t.Context(), demo.Options{Binary: binary, Rate: 50 * lab.Mbit, Duration: 2 * time.Second, Out: &out}); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{"\n  base  up", "\n  8     up", " is dead", "× faster", "One, striped", "byte-exact"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}
