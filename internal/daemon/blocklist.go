package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// blocklistsFile holds the config.FolderBlocklists last in force, as JSON.
var blocklistsFile = statedir.File{Name: "blocklists", Version: 1}

// recallBlocklists returns those that an earlier run stored.
func (l *loaded) recallBlocklists() (earlier config.FolderBlocklists) {
	data, err := l.state.Read(blocklistsFile)
	if err == nil {
		err = json.Unmarshal(data, &earlier)
	}
	// Any user may test a configuration, and a daemon that is shut out of its state directory says so elsewhere.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		l.warnings = append(l.warnings, "the last blocklist is forgotten: "+err.Error())
	}
	return earlier
}

func (l *loaded) keepUnmounted(earlier config.FolderBlocklists) {
	for _, w := range l.file.KeepUnmounted(earlier) {
		l.id, l.warnings = l.id.Blocking(l.file.Config.PKI.Blocklist), append(l.warnings, w.String())
	}
}

// storeRetry is the time after which a record that the disk has refused is written again.
const storeRetry = 5 * time.Second

// storeBlocklists is called once the configuration is in force, and again when storeAgain fires.
func (e *edge) storeBlocklists(lists config.FolderBlocklists, log *slog.Logger) {
	var err error
	if len(lists) == 0 {
		err = e.state.Remove(blocklistsFile)
	} else {
		data, _ := json.Marshal(lists) // it holds only strings
		err = e.state.Write(blocklistsFile, data)
	}
	if err == nil || errors.Is(err, statedir.ErrNone) {
		e.storeAgain = nil
		return
	}
	if e.storeAgain == nil {
		log.Warn("Cannot remember the blocklist", "error", err)
	}
	e.storeAgain = time.After(storeRetry)
}

// warnOfUnblocked tells of entries that the blocklist has lost, as when an older file has replaced a newer.
func (l *loaded) warnOfUnblocked(before []string) {
	_, inForce := l.member.apply(l.file.Config, pki.Material{Blocklist: l.file.Config.PKI.Blocklist})
	kept := slices.Sorted(slices.Values(inForce.Blocklist))
	lost := slices.DeleteFunc(slices.Clone(before), func(fingerprint string) bool {
		_, found := slices.BinarySearch(kept, fingerprint)
		return found
	})
	if len(lost) > 0 {
		l.warnings = append(l.warnings, l.file.Problem("pki.blocklist", "has lost %d of its entries, such as %s: those are admitted again", len(lost), lost[0]).String())
	}
}

// refuse notes why a configuration was refused, adds its sound blocklist entries, and returns how many were new.
// It takes none away, and so admits nobody.
func (s *settings) refuse(ctx context.Context, why error) (added int) {
	entries, folders := config.Revocations(s.path)
	s.lock()
	unchanged := *s.current.Load()
	unchanged.refusal = why.Error()
	s.current.Store(&unchanged)
	_ = s.parts.control.call(ctx, func(now mono.Time) { // it fails only if the daemon is stopping
		old := s.current.Load()
		next, cfg := *old, *old.cfg
		cfg.PKI.Blocklist = slices.Compact(slices.Sorted(slices.Values(slices.Concat(cfg.PKI.Blocklist, entries))))
		folders.Add(old.blocklists)
		next.cfg, next.id, next.blocklists = &cfg, old.id.Blocking(entries), folders
		if n := next.id.Trust().BlocklistEntries - old.id.Trust().BlocklistEntries; n > 0 && s.parts.mesh.Reload(next.cfg, next.id, now) == nil {
			s.current.Store(&next)
			s.parts.dns.SetHost(next.cfg, next.id)
			added = n
		}
	})
	if s.unlock(); added > 0 {
		s.parts.edge.storeBlocklists(s.current.Load().blocklists, s.parts.log.Logger)
	}
	return added
}
