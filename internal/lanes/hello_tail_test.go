package lanes

import (
	"testing"

	"laneway/internal/wire"
)

func TestATailThatAPredecessorIgnoredIsNews(t *testing.T) {
	g := greeting{peer: wire.Hello{Serial: 3}}
	repeat := wire.Hello{Serial: 3, Tail: wire.Tail{}.WithNumber(1, 1)}
	if !g.heard(&repeat) || g.peer.Tail != repeat.Tail {
		t.Error("the tail was not taken")
	}
	if g.heard(&repeat) || g.heard(&wire.Hello{Serial: 2}) {
		t.Error("a repeat, or an older Hello, is news")
	}
}
