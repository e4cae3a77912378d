package fleetsim

import (
	"crypto/rand"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/summary"
	"laneway/internal/pki"
)

func (w *world) summariesDir() string { return filepath.Join(w.office.dir, archive.Folder) }

func (w *world) keepSummaries() {
	w.office.summaries = archive.NewWriter(w.summariesDir(), w.logger("authority"))
	w.restartAuthority()
}

// transfer has a host's daemon see one for a second.
func (h *host) transfer(bytes uint64) {
	draft, began := &h.daemon.agent.Load().Summaries.Draft, time.Now()
	time.Sleep(time.Second)
	draft.Add(summary.Kind{}, &summary.Row{Bytes: bytes}, began, time.Now())
	draft.Busy(began, time.Now(), false, 0)
	draft.Quiet()
}

// told returns the bytes that the archive has under each name.
func (w *world) told() map[string]uint64 {
	bytes := map[string]uint64{}
	for file, err := range archive.Files([]string{w.summariesDir()}, time.Time{}, time.Now()) {
		for e := range must(file, err).Entries {
			var s summary.Summary
			must(0, s.Parse(e.Body))
			name := file.Hosts[e.Host].Name
			sum := bytes[name]
			for _, row := range s.Rows {
				sum += row.Bytes
			}
			bytes[name] = sum
		}
	}
	return bytes
}

func TestSummaries(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){
		"outlast an outage of the authority, and count once": func(w *world, _, _, _ *host) {
			w.keepSummaries()
			h := w.servers[0]
			if !h.daemon.agent.Load().Summaries.Wanted() {
				w.fail("a summary was offered before a sync had been held")
			}
			h.transfer(1)
			time.Sleep(3 * protocol.PollTime)
			w.office.stop(false)
			h.transfer(10)
			time.Sleep(protocol.PollTime)
			w.office.start(false)
			time.Sleep(3 * protocol.PollTime)
			if told := w.told(); told[h.name] != 11 || len(told) < len(w.servers) {
				w.fail("the archive has %v", told)
			}
		},
		"are not offered again to an authority that takes none": func(w *world, _, _, _ *host) {
			time.Sleep(3 * protocol.PollTime)
			a := w.servers[0].daemon.agent.Load()
			w.keepSummaries()
			time.Sleep(3 * protocol.PollTime)
			if a.Summaries.Wanted() || a.Status().Authority != nil || len(w.told()) > 0 {
				w.fail("the host has %+v, and the archive %v", a.Status(), w.told())
			}
		},
		"are sent again if a request fails": func(w *world, _, _, _ *host) {
			w.keepSummaries()
			h, sender := w.servers[0], new(summary.Sender)
			client, sync := w.posingAs(h, h.material.Key)
			sender.Add(summary.Kind{}, &summary.Row{Bytes: 5}, time.Now(), time.Now())
			w.office.stop(false)
			sender.Send(w.laptop.ctx, client)
			w.office.start(false)
			time.Sleep(protocol.PollTime)
			sender.Send(w.laptop.ctx, client) // on a new connection, with no sync
			must(0, sync())
			sender.Send(w.laptop.ctx, client)
			time.Sleep(time.Second)
			if w.told()[h.name] != 5 {
				w.fail("the archive has %v", w.told())
			}
		},
		"are taken only from a member that has just synced": func(w *world, _, _, _ *host) {
			w.keepSummaries()
			revoked := w.servers[0]
			must(0, w.revoke(revoked.daemon.cert()))
			for who, key := range map[string][]byte{
				"a stranger": must(pki.NewHostKey(cert.Curve_CURVE25519, rand.Reader)).Private, "a revoked host": revoked.material.Key,
			} {
				client, sync := w.posingAs(revoked, key)
				unsynced := sync()
				if _, err := client.Summarise(w.laptop.ctx, protocol.Summary{}); unsynced == nil || !protocol.HasStatus(err, http.StatusConflict) {
					w.fail("%s gets %v, and then %v", who, unsynced, err)
				}
			}
		},
	})
}

// posingAs stops a host, and returns a client with some key, and a sync that shows that host's certificate.
func (w *world) posingAs(h *host, key []byte) (*protocol.Client, func() error) {
	state := must(agent.NewState(h.own.Fleet, h.material.Certs))
	h.stop(false)
	client := protocol.NewClient(&protocol.Dialer{Key: state.Policy.Key, Network: w.laptop.dial, Addresses: func() []config.HostPort { return []config.HostPort{w.office.address()} }})
	must(0, client.Identify(w.laptop.ctx, cert.Curve_CURVE25519, key))
	return client, func() error {
		_, err := client.Sync(w.laptop.ctx, protocol.Sync{Certificate: pki.EncodeCerts(h.material.Certs...), Header: state.Policy.Append(nil)})
		return err
	}
}
