package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pgserver "laneway/internal/lab/postgres"
)

// Hosts take names that are much alike and the highest free address, in groups, and each answer is compared with a list.
func TestWhatAGroupHasForeseenFollowsItsWrites(t *testing.T) {
	t.Parallel()
	for engine, location := range map[string]string{"SQLite": filepath.Join(t.TempDir(), "db"), "PostgreSQL": must(pgserver.ForTest(t).NewDatabase())} {
		t.Run(engine, func(t *testing.T) {
			s, random := openForTest(t, location), rand.New(rand.NewPCG(1, 2))
			bottom, top := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.250")
			var held []Issued
			join := func(tx *Tx, id, name string) error {
				label, _, _ := strings.Cut(strings.ToLower(name), ".")
				var same, related int
				for _, c := range held {
					if strings.EqualFold(c.Name, name) {
						same++
					}
					if strings.HasPrefix(strings.ToLower(c.Name)+".", label+".") {
						related++
					}
				}
				if got := [2]int{len(must(tx.HostsNamed(name))), len(must(tx.HostsNamedFrom(label)))}; got != [2]int{same, related} {
					return fmt.Errorf("%v hosts have the name %q and its label, want %d and %d", got, name, same, related)
				}
				want := top
				for want.IsValid() && slices.ContainsFunc(held, func(c Issued) bool { return c.Addrs[0] == want }) {
					if want = want.Prev(); want.Less(bottom) {
						want = netip.Addr{}
					}
				}
				if got := must(tx.FreeAddress(top, bottom)); got != want {
					return fmt.Errorf("the highest free address is %v, want %v", got, want)
				}
				if !want.IsValid() || random.IntN(8) == 0 { // as for a certificate that was signed by hand
					want = netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(256))})
				}
				held = append(held, Issued{Name: name, Addrs: []netip.Addr{want}})
				return tx.PutHost(&Host{ID: id, Issued: held[len(held)-1:]})
			}
			for range 15 {
				ids, names := []string{"0"}, []string{"\x00\xff\"'"}
				for i := range 20 {
					ids = append(ids, fmt.Sprint(len(held)+i))
					names = append(names, fmt.Sprint([]string{"r", "R", "é"}[random.IntN(3)], random.IntN(100), []string{"", ".a", "-a"}[random.IntN(3)]))
				}
				if err := s.Update(t.Context(), func(tx *Tx) error {
					err := cmp.Or(tx.ExpectHosts(nil), tx.ExpectNames(nil), tx.ExpectHosts(ids), tx.ExpectNames(names))
					for i, id := range ids[1:] {
						if err == nil && must(tx.Host(id)) != nil {
							err = fmt.Errorf("host %s is there before its join", id)
						}
						err = cmp.Or(err, join(tx, id, names[i+1]))
					}
					if err == nil && must(tx.Host("0")).Issued[0].Name != held[0].Name {
						err = fmt.Errorf("the first host is %+v", must(tx.Host("0")))
					}
					return err
				}); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
