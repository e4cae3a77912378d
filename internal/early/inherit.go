package early

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// Save returns the datagrams for an index.
func (s *Store) Save(index wire.Index, now mono.Time) (saved []handover.Early) {
	for _, d := range s.kept {
		if d.Index == index {
			saved = append(saved, handover.Early{Data: d.Data, From: d.From.Save(), Age: now.Sub(d.Stamp)})
		}
	}
	return saved
}
