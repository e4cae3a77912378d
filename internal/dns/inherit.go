package dns

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save lists the names for the process that replaces this one, as if every host had left by now.
func (s *Server) Save(now mono.Time) []handover.Name {
	z := &s.zone
	z.mu.RLock()
	defer z.mu.RUnlock()
	saved := make([]handover.Name, 0, len(z.names))
	for e := z.departed.Front(); e != nil; e = e.Next() {
		r := e.Value.(*record)
		saved = append(saved, handover.Name{Name: r.name, Addrs: r.addrs, Left: r.expires.Sub(now)})
	}
	for _, r := range z.names {
		if r.place == nil {
			saved = append(saved, handover.Name{Name: r.name, Addrs: r.addrs, Left: nameLifetime})
		}
	}
	return saved
}

// Inherit takes what Save gave. It comes after SetHost, and before PeerUp tells of the hosts whose tunnels were inherited.
func (s *Server) Inherit(saved []handover.Name, now mono.Time) {
	z := &s.zone
	z.mu.Lock()
	defer z.mu.Unlock()
	for _, n := range saved {
		if z.self != nil && z.names[n.Name] == nil {
			r := &record{name: n.Name, addrs: n.Addrs}
			z.names[n.Name] = r
			z.expireAt(r, now.Add(n.Left))
		}
	}
}
