package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"database/sql"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// connectTime is for each host of a URL with no connect_timeout. It leaves a caller the time to get past silent ones.
const connectTime = 3 * time.Second

var postgres = dialect{
	// An authority that freezes or is cut off in a transaction must not keep the others from writing.
	// These are set for each transaction, since a pooler refuses them at the start of a session, and may share that.
	beginWrite: `SELECT set_config('idle_in_transaction_session_timeout', '5s', true), set_config('tcp_user_timeout', '5s', true),
		CASE WHEN current_setting('synchronous_commit') = 'off' THEN set_config('synchronous_commit', 'on', true) END`,
	lockSchema: `SELECT pg_advisory_xact_lock(hashtext('laneway fleet'))`,
	countHeads: `SELECT count(*) FROM pg_tables WHERE tablename = 'head' AND schemaname = current_schema()`,
	readHead:   `SELECT seq, extract(epoch FROM pg_postmaster_start_time()) || ' ' || tableoid FROM head`,
	forUpdate:  ` FOR UPDATE`,
	readClock:  `SELECT clock_timestamp()`,
	readAddr:   `SELECT coalesce(host(inet_server_addr()), '')`,
	textList:   `json_array_elements_text($1::text::json)`,
	fromHex:    func(text string) string { return `decode(` + text + `, 'hex')` },
	engine:     InPostgres,
}

// IsPostgres reports whether a location is a PostgreSQL URL.
func IsPostgres(location string) bool {
	return strings.HasPrefix(location, "postgres://") || strings.HasPrefix(location, "postgresql://")
}

// openPostgres keeps in dialled the far end of the latest connection, which is the zero Addr for a Unix socket.
func openPostgres(url string, dialled *atomic.Pointer[netip.Addr]) (*sql.DB, error) {
	cfg, err := parseVerifying(url)
	if err != nil {
		return nil, err
	}
	cfg.ConnectTimeout = cmp.Or(cfg.ConnectTimeout, connectTime)
	if cfg.ValidateConnect == nil { // with which pgx would settle for a standby
		cfg.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	return stdlib.OpenDB(*cfg, stdlib.OptionAfterConnect(func(_ context.Context, conn *pgx.Conn) error {
		far, _ := netip.ParseAddrPort(conn.PgConn().Conn().RemoteAddr().String())
		dialled.Store(new(far.Addr().Unmap()))
		return nil
	})), nil
}

// parseVerifying reads a URL as libpq does, but verifies a server on another machine, since whoever poses as the database
// can have anything signed. Only two modes say plainly not to: "require" sounds safe, and "prefer" is libpq's default.
func parseVerifying(url string) (*pgx.ConnConfig, error) {
	_, query, hasQuery := strings.Cut(url, "?")
	options, separator := strings.Split(query, "&"), "?"
	if hasQuery {
		separator = "&"
	}
	withMode := func(mode string) (*pgx.ConnConfig, error) { // the last one counts
		return pgx.ParseConfig(strings.TrimSuffix(url, "&") + separator + "sslmode=" + mode)
	}
	if slices.Contains(options, "sslmode=no-verify") {
		return withMode("require")
	}
	cfg, err := pgx.ParseConfig(url)
	if err != nil || slices.Contains(options, "sslmode=disable") {
		return cfg, err
	}
	servers := append([]*pgconn.FallbackConfig{{Host: cfg.Host, TLSConfig: cfg.TLSConfig}}, cfg.Fallbacks...)
	if slices.ContainsFunc(servers, couldBePosedAs) {
		return withMode("verify-full")
	}
	return cfg, nil
}

func couldBePosedAs(server *pgconn.FallbackConfig) bool {
	addr, _ := netip.ParseAddr(server.Host)
	if strings.HasPrefix(server.Host, "/") || server.Host == "localhost" || addr.IsLoopback() {
		return false
	}
	if server.TLSConfig == nil {
		return true
	}
	// That is verify-ca, which checks no name, and so proves nothing with the system's CAs.
	hasOwnCA := server.TLSConfig.VerifyPeerCertificate != nil && server.TLSConfig.RootCAs != nil
	return server.TLSConfig.InsecureSkipVerify && !hasOwnCA
}

// explainTLS adds the ways out to the error of a server that has failed verification.
func explainTLS(err error) error {
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	if !unverified && !strings.Contains(err.Error(), "server refused TLS connection") { // for which pgx has no type
		return err
	}
	return fmt.Errorf("%w\nWhoever poses as the database can have anything signed, so the server must prove its name by TLS. "+
		"Name its CA in the URL of --database, with ?sslrootcert=FILE. On a network that you trust, add ?sslmode=disable, or sslmode=no-verify to encrypt", err)
}

// ServerAddrs returns those known of the machines on which the database may be, or none if it is reached through no network.
// Behind a container's published port or a pooler, the address that was dialled is not the one that the server knows.
func (tx *Tx) ServerAddrs() (addrs []netip.Addr, err error) {
	if dialled := tx.dialled.Load(); dialled != nil && dialled.IsValid() {
		addrs = append(addrs, *dialled)
	}
	text, err := one[string](tx, tx.readAddr)
	if own, _ := netip.ParseAddr(text); own.IsValid() && !own.IsLoopback() { // or it is on the machine that was dialled
		addrs = append(addrs, own.Unmap())
	}
	return addrs, err
}

// flush comes before each statement that is sent alone. It sends the writes since the last one in one round trip.
func (tx *Tx) flush() error {
	tx.silence.Reset(statementTime)
	if tx.unsent.Len() == 0 {
		return nil
	}
	batch := tx.unsent
	tx.unsent = pgx.Batch{}
	return failed(tx.conn.Raw(func(conn any) error { return conn.(*stdlib.Conn).Conn().SendBatch(tx.ctx, &batch).Close() }))
}
