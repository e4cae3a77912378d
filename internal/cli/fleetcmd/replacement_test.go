package fleetcmd

import (
	"os"
	"testing"
)

func TestASnapshotFromDuringARevocationSparesTheHostThatJoinedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	first, snapshot := r.add("pc"), t.TempDir()
	r.stop()
	r.refuses("no authority", "revoke", "pc")
	check(t, os.CopyFS(snapshot, os.DirFS(r.dir)))
	again := r.serve().add("pc", "--name", "pc")
	r.restore(snapshot).serve().add("any")
	if p := r.policy(); !p.Blocks(first.cert()) || p.Blocks(again.cert()) || p.Expels(again.cert()) {
		t.Errorf("blocked: the first %t, its replacement %t", p.Blocks(first.cert()), p.Blocks(again.cert()))
	}
}
