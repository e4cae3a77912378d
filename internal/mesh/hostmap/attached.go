package hostmap

// StateOf returns a machine's own state for a tunnel, which begins as the zero T and lasts as long as the tunnel.
// It is found by its type, so a package that keeps T to itself is its only reader and writer.
func StateOf[T any](t *Tunnel) *T { return attachment[T](&t.attached) }

// PeerStateOf is StateOf for what outlasts each of a peer's tunnels.
func PeerStateOf[T any](p *Peer) *T { return attachment[T](&p.attached) }

func attachment[T any](list *[]any) *T {
	for _, each := range *list {
		if state, ok := each.(*T); ok {
			return state
		}
	}
	state := new(T)
	*list = append(*list, state)
	return state
}
