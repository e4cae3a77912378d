package bench

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
)

func TestCapacityOfTheMainCase(t *testing.T) {
	main := trial{Case: Cases()[0], net: &lab.Lab{Options: lab.Options{Paths: 8}}}
	if got := main.capacity(); math.Abs(got-18.34) > 0.01 {
		t.Fatalf("capacity is %v Gbit/s, want 18.34", got)
	}
}

func TestTableShowsMedianAndRange(t *testing.T) {
	row := Row{Subject: "a"}
	for _, v := range []float64{9, 1, 2.5, 120} {
		row.add(&trial{figures: []figure{{"Gbit/s", v}}})
	}
	row.add(&trial{seed: 7, failure: io.ErrUnexpectedEOF})
	report := Report{Cases: []CaseReport{{Name: "main", Rows: []Row{row, {Subject: "b"}}}}}
	var out strings.Builder
	if err := report.WriteTable(&out); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"a   5.75 (1–120)", "b   -", "FAILED a, seed 7: unexpected EOF"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestBadNamesAreExplained(t *testing.T) {
	if _, err := Select([]string{"mian"}); err == nil || !strings.Contains(err.Error(), "main-bbr") {
		t.Errorf("an unknown case gave %v, want the list of cases", err)
	}
	for _, text := range []string{"nebula", "=sh", "x=" + filepath.Join(t.TempDir(), "absent")} {
		if _, err := ParseSubject(text); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

// Each workload runs on slow paths, to keep the test light.
func TestWorkloadsReportFiguresForEachSubject(t *testing.T) {
	cases, err := Select([]string{"main", "both-ways", "cold", "path-death", "rpc-bulk", "stall"})
	if err != nil {
		t.Fatal(err)
	}
	var subjects []Subject
	for _, name := range []string{"bare", "stock"} {
		s, err := ParseSubject(name)
		if err != nil {
			t.Fatal(err)
		}
		subjects = append(subjects, s)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			c.lab.Path.Rate = 20 * lab.Mbit
			logs := t.TempDir()
			report, err := Run(t.Context(), Options{
				Cases: []Case{c}, Subjects: subjects, Seeds: []uint64{1}, Duration: 500 * time.Millisecond,
				Progress: t.Output(), Verbose: true, KeepLogs: logs,
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, row := range report.Cases[0].Rows {
				if len(row.Failures) > 0 || len(row.Metrics) < 2 {
					t.Errorf("%+v", row)
				}
			}
			if _, err := os.Stat(filepath.Join(logs, c.Name+"-stock-1", "host1.log")); err != nil {
				t.Error(err)
			}
		})
	}
}
