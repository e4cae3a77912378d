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

// drawSiteCaps draws nothing unless the host shares one.
func drawSiteCaps(p *page, caps []api.SiteCap) {
	var rows [][]span
	for _, c := range caps {
		note := text(dim, "")
		if len(c.Silent) > 0 {
			note = textf(iffy, "%d of %s silent", len(c.Silent), units.Count(c.Lighthouses, "lighthouse"))
		} else if c.Full {
			note = text(dim, "full")
		}
		rows = append(rows, []span{text(bold, c.From), text(bold, c.To), rate(c.Rate), textf(plain, "%d", c.Hosts), rate(c.Allowed), rate(c.Used), note})
	}
	if len(rows) > 0 {
		p.table([]string{"CAP FROM", "TO", ">RATE", ">HOSTS", ">MAY SEND", ">SENDING", ""}, rows)
		p.line()
	}
}
