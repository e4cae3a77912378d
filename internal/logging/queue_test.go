package logging

import (
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"laneway/internal/config"
)

func TestAStalledReaderHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		queue := NewQueue(w)
		log, began := New(queue, config.Logging{DisableTimestamp: true}), time.Now()
		const lines = 600
		for i := range lines {
			log.Info(strconv.Itoa(i), "text", strings.Repeat("x", maxValue))
		}
		if queue.Flush(); time.Since(began) != stallAfter+flushLimit {
			t.Errorf("it took %v", time.Since(began))
		}
		go func() { queue.Flush(); log.Info("again"); w.Close() }()
		out, _ := io.ReadAll(r)
		got := strings.Split(strings.TrimSpace(string(out)), "\n")
		kept := len(got) - 1
		for i, line := range got[:kept] {
			if !strings.HasPrefix(line, "level=INFO msg="+strconv.Itoa(i)+" ") {
				t.Fatalf("line %d is %.40s", i, line)
			}
		}
		if last := got[kept]; kept < 400 || last != "level=INFO msg=again lines_lost="+strconv.Itoa(lines-kept) {
			t.Errorf("%d lines, and then %.80s", kept, last)
		}
	})
}
