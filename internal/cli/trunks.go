package cli

import "laneway/internal/api"

// drawTrunks draws nothing unless one has a crowd.
func drawTrunks(p *page, trunks []api.Trunk) {
	var rows [][]span
	for _, t := range trunks {
		if t.Tx != nil {
			rows = append(rows, trunkRow(t, "out", t.Tx))
		}
		if t.Rx != nil {
			rows = append(rows, trunkRow(t, "in", t.Rx))
		}
	}
	if len(rows) > 0 {
		p.table([]string{"TRUNK", ">RTT", "WAY", ">HOSTS", ">BUDGET", ">CARRIED", ">QUEUE", ">LOSS", ""}, rows)
		p.line()
	}
}

func trunkRow(t api.Trunk, way string, f *api.TrunkFlow) []span {
	note := text(dim, "")
	if f.Contested {
		note = text(iffy, "shared with other traffic")
	}
	return []span{
		text(bold, t.Prefix.String()), millis(t.RTTMillis), text(plain, way), textf(plain, "%d/%d", f.Hosts, t.Peers),
		rate(f.Budget), rate(f.Rate), millis(f.QueueMillis), textf(plain, "%.1f%%", 100*f.Loss), note,
	}
}
