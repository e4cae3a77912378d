package plane

// Relieve tells the window of l's present leg that other traffic may have left its bottleneck. It may be called from any goroutine.
func (l *Lane) Relieve() {
	if s := l.tx.Load(); s != nil {
		if lw := s.window.Load(); lw != nil {
			lw.streams().mu.Lock()
			defer lw.streams().mu.Unlock()
			lw.Window.Relieve()
		}
	}
}
