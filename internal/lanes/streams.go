package lanes

// directStreams tells the plane whether to use streams. They outlive tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) directStreams() {
	if peer := &k.greeting.peer; k.tunnel.Primary() && peer.Serial != 0 {
		k.tunnel.SetStreams(k.host.Streams && peer.Streams)
	}
}
