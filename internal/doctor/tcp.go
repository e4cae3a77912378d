package doctor

import "laneway/internal/api"

// overTCP has a finding only for a host that has fallen back.
func overTCP(s *api.Status) []api.Finding {
	const c check = "over_tcp"
	for _, p := range s.Peers {
		if p.TCP == api.TCPDialled {
			return []api.Finding{c.is(api.Warning, "let UDP out and its replies in, if you can. The host then returns to it by itself",
				"UDP does not get through, so this host reaches %q over TCP, and other hosts through its relays.", p.Name)}
		}
	}
	return nil
}
