package bench

import (
	"testing"
	"time"

	"laneway/internal/lab"
)

func TestRolesReportFigures(t *testing.T) {
	cases, err := Select([]string{"lighthouse", "relay", "gateway", "first-lighthouse"})
	if err != nil {
		t.Fatal(err)
	}
	subject, err := ParseSubject("stock")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			c.lab.Hosts, c.lab.Path.Rate = min(c.lab.Hosts, 4), 20*lab.Mbit
			report, err := Run(t.Context(), Options{
				Cases: []Case{c}, Subjects: []Subject{subject}, Seeds: []uint64{1}, Duration: 400 * time.Millisecond, Progress: t.Output(),
			})
			if err != nil {
				t.Fatal(err)
			}
			if row := report.Cases[0].Rows[0]; len(row.Failures) > 0 || len(row.Metrics) < 2 || row.Metrics[0].Median <= 0 {
				t.Errorf("%+v", row)
			}
		})
	}
}
