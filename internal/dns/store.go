package dns

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/statedir"
)

var namesFile = statedir.File{Name: "names", Version: 1}

// learnTime is how long hosts are given to find a lighthouse that has restarted: twice the interval in Nebula's example config.
const learnTime = 2 * time.Minute

// stored is what namesFile holds, as JSON.
type stored struct {
	At                  time.Time
	Departed, Connected []handover.Name
}

// Recall is for a lighthouse that inherits nothing, after SetHost. It takes the names that Store left. Hosts may have
// come since, so for a while it denies no name that it has not heard of. That holds with no file too:
// it may have taken a Nebula's place, or have a new disk.
func (s *Server) Recall(dir statedir.Dir, now mono.Time) {
	data, err := dir.Read(namesFile)
	if err == nil {
		err = s.restore(data, now, time.Now())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn("The hosts' names are forgotten until they connect", "error", err)
	}
	s.LearnFor(learnTime, now)
}

func (s *Server) restore(data []byte, now mono.Time, wall time.Time) error {
	var file stored
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	for i := range file.Departed {
		file.Departed[i].Left -= max(0, wall.Sub(file.At))
	}
	names := slices.Concat(file.Departed, file.Connected)
	for i := range names {
		names[i].Recalled = true
	}
	s.Inherit(names, now)
	s.Sweep(now)
	return nil
}

// Store writes the names to dir if they have changed, and returns how many bytes that took. It waits for the disk.
func (s *Server) Store(dir statedir.Dir) int {
	s.storing.Lock()
	defer s.storing.Unlock()
	changes := s.changes()
	if changes == s.stored.Load() || dir == statedir.None {
		return 0
	}
	departed, connected := s.zone.save(mono.Now())
	data, err := json.Marshal(stored{time.Now(), departed, connected})
	if err == nil {
		err = dir.Write(namesFile, data)
	}
	if err != nil {
		s.log.Warn("Cannot record the hosts' names", "error", err)
	} else {
		s.stored.Store(changes)
	}
	return len(data)
}

// Unstored reports whether the names have changed since Store wrote them. It does not wait for a Store.
func (s *Server) Unstored() bool { return s.changes() != s.stored.Load() }

func (s *Server) changes() uint64 {
	s.zone.mu.RLock()
	defer s.zone.mu.RUnlock()
	return s.zone.changes
}
