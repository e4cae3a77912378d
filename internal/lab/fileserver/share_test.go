package fileserver

import (
	"testing"

	"laneway/internal/lab"
)

// Samba's children write files of their own, and do not keep its standard error open.
func TestAServersChildrenAreGoneBeforeItsFiles(t *testing.T) {
	service := Curl()
	service.server = `for writer in 1 2 3 4 5 6 7 8; do
		while :; do : >"state$writer"; done 2>/dev/null &
	done
	exec 2>/dev/null
	` + service.server
	l := lab.ForTest(t, lab.Options{Hosts: 1, Plain: true})
	h := l.Hosts[0]
	if _, err := service.Serve(t.Context(), h, h.Bare().Addr, l.Dir, 1, lab.Limits{}); err != nil {
		t.Fatal(err)
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
}
