package cli

import (
	"laneway/internal/api"
	"laneway/internal/units"
)

// drawClasses draws nothing on a host with no rules for them.
func drawClasses(p *page, classes []api.Class) {
	var rows [][]span
	for _, c := range classes {
		rows = append(rows, []span{text(bold, c.Name), text(plain, units.Bytes(c.TxBytes)), text(plain, units.Bytes(c.RxBytes))})
	}
	if len(rows) > 0 {
		p.table([]string{"CLASS", ">SENT", ">TRANSFERS IN"}, rows)
		p.line()
	}
}
