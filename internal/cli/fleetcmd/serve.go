//go:build linux

package fleetcmd

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"laneway/internal/config"
	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/authority"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
	"laneway/internal/logging"
	"laneway/internal/metrics"
	"laneway/internal/nldump"
)

// importGap is how often the directory is checked for certificates that were signed by hand, and for a CA that has been replaced elsewhere.
const importGap = 5 * time.Second

type serveOptions struct {
	listen, database, metrics string
	advertise                 []string
	trustDatabase             bool
}

func serveCommand() *cobra.Command {
	var o serveOptions
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run an authority",
		Long: `Run an authority in the foreground. Hosts must be able to reach it by TCP, outside the overlay.

The first run reads the directory's hosts and blocklist into a database: fleet.db, or a PostgreSQL
that several authorities share, each with a copy of the directory. The directory remembers --database.

The database may have been restored from a backup, so each run grants nothing until every lighthouse,
or a majority of three or more, has handed back whatever it lacks.
'laneway fleet status' names those that it waits for.`,
		Example: `  laneway fleet serve --listen 192.0.2.1:4280
  laneway fleet serve --advertise fleet.example.org --database postgres://laneway@db/fleet`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	f := cmd.Flags()
	f.StringVar(&o.listen, "listen", ":4280", "the `ADDR:PORT` to listen on")
	f.StringSliceVar(&o.advertise, "advertise", nil, "each `HOST[:PORT]` at which hosts reach it, if not at this machine's own addresses")
	f.StringVar(&o.database, "database", "", "a PostgreSQL `URL`, or fleet.db to leave one that is gone for good")
	f.StringVar(&o.metrics, "metrics", "", "serve Prometheus metrics at this `ADDR:PORT`, with no authentication")
	f.BoolVar(&o.trustDatabase, "trust-database", false, "go on without the lighthouses that do not answer, once the running hosts have had time to report")
	return cmd
}

func (o *serveOptions) run(cmd *cobra.Command) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	cmd.SetContext(ctx)
	if o.database != "" && o.database != databaseFile && !store.IsPostgres(o.database) {
		return errors.New("--database: expected a URL such as postgres://USER@HOST/DATABASE")
	}
	f, err := locate(cmd)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", o.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	keys, trust, err := f.setUp(o.database)
	if err != nil {
		return err
	}
	defer f.Store.Close()
	addresses, err := o.addresses(listener.Addr().(*net.TCPAddr).AddrPort(), trust.Network)
	if err != nil {
		return err
	}

	own, err := interfaceAddrs()
	if err != nil {
		return err
	}
	isOwn := func(addr netip.Addr) bool { return addr.IsLoopback() || slices.Contains(own, addr) }

	cmd.SetIn(strings.NewReader("")) // nobody would see a later prompt for the passphrase
	signal.Ignore(syscall.SIGPIPE)   // the authority outlives its log's reader, and does not wait for it
	lines := logging.NewQueue(cmd.OutOrStdout())
	defer lines.Flush()
	format := config.Default().Logging
	format.JSON = f.form == asJSON
	log := logging.New(lines, format).Logger
	summaries := archive.NewWriter(f.File(archive.Folder), log)
	counters := metrics.NewAuthority(f.Status, summaries.Stats)
	if o.metrics != "" {
		scraped, err := net.Listen("tcp", o.metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		group.Go(func() error { counters.Serve(ctx, scraped, log); return nil })
	}
	group.Go(func() error { summaries.Run(ctx); return nil })
	group.Go(func() error {
		return authority.Serve(ctx, listener, authority.Options{
			Store: f.Store, Keys: keys, Addresses: addresses, IsOwn: isOwn, TrustDatabase: o.trustDatabase, Log: log, Now: time.Now, Issuers: http.DefaultTransport,
			Summaries: summaries, Answered: counters.Answered,
		})
	})
	group.Go(func() error { f.followDirectory(keys, log); return nil })
	return group.Wait()
}

func (f *fleet) followDirectory(keys *keyring.Keyring, log *slog.Logger) {
	for last, wasEmpty := "", false; ; {
		var err error
		isEmpty := f.manifest.Database != "" && f.Store.IsEmpty(f.ctx)
		if isEmpty && wasEmpty { // once may be a dump that is being loaded
			log.Warn("The database has been emptied, so the authority fills it again, and catches up before it signs")
			err = f.refill()
		}
		wasEmpty = isEmpty
		if err := errors.Join(err, f.importDirectory(), f.updateCA(keys)); err != nil && f.ctx.Err() == nil && err.Error() != last {
			log.Error("Cannot keep the directory and the database in step", "error", err)
			last = err.Error()
		}
		select {
		case <-time.After(importGap):
		case <-f.ctx.Done():
			return
		}
	}
}

// addresses returns where hosts reach the authority.
func (o *serveOptions) addresses(listening netip.AddrPort, overlay netip.Prefix) (all []config.HostPort, err error) {
	for _, text := range o.advertise {
		var address config.HostPort
		if address.UnmarshalText([]byte(text)) != nil {
			err = address.UnmarshalText([]byte(net.JoinHostPort(strings.Trim(text, " []"), strconv.Itoa(int(listening.Port())))))
		}
		if err != nil || !address.Reachable() {
			return nil, fmt.Errorf("--advertise: %q is not an address or DNS name with an optional port", text)
		}
		all = append(all, address)
	}
	if addr := listening.Addr().Unmap(); len(all) == 0 && addr.IsUnspecified() {
		return ownAddresses(listening.Port(), overlay)
	} else if len(all) == 0 {
		all = []config.HostPort{{Host: addr.String(), Port: listening.Port()}}
	}
	for _, address := range all {
		if addr, ok := address.AddrPort(); ok && overlay.Contains(addr.Addr()) {
			return nil, fmt.Errorf("%s lies in the overlay %s, where a new host cannot reach it: give a real address", addr.Addr(), overlay)
		}
	}
	return all, nil
}

// maxOwnAddresses keeps a token short, on a machine with an address for each of its containers.
const maxOwnAddresses = 8

func ownAddresses(port uint16, overlay netip.Prefix) (all []config.HostPort, err error) {
	own, err := interfaceAddrs()
	for _, addr := range own {
		if addr.IsGlobalUnicast() && !overlay.Contains(addr) {
			all = append(all, config.HostPort{Host: addr.String(), Port: port})
		}
	}
	if err == nil && (len(all) == 0 || len(all) > maxOwnAddresses) {
		err = fmt.Errorf("this machine has %d addresses: say with --advertise where hosts reach it", len(all))
	}
	return all, err
}

func interfaceAddrs() (all []netip.Addr, err error) {
	networks, err := nldump.Addrs(nil)
	for _, network := range networks {
		if own, err := netip.ParsePrefix(network.IPNet.String()); err == nil {
			all = append(all, own.Addr())
		}
	}
	return all, err
}
