package plane

// These take a plane to counts that no test could send its way to.

const NebulaRekey, NebulaLimit = nebulaRekey, nebulaLimit

func (t *Tunnel) SetGeneration(n uint64) { t.epoch.generation.Store(n) }

func (t *Tunnel) SkipTo(seq uint64) {
	s := t.legOf(0)
	s.next.Store(seq)
	s.line.Start(seq)
}
