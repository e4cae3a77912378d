package authority

import (
	"context"
	"crypto/ecdh"
	"net"
	"net/http"
	"time"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// connection is what one has shown so far. Its requests come one after another.
type connection struct {
	// authorization is the header that has proved key, which costs a Diffie-Hellman exchange.
	authorization string
	key           []byte
	// newcomer says that the key's last join was refused for load, and was no repeated one.
	newcomer bool
	// host is whom the key's last sync, at synced, found it to be.
	host   store.Issued
	synced time.Time
}

type connectionKey struct{}

func withConnection(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, new(connection))
}

func (c *connection) authenticate(r *http.Request, exchange *ecdh.PrivateKey) ([]byte, error) {
	authorization := r.Header.Get("Authorization")
	if c.key != nil && c.authorization == authorization {
		return c.key, nil
	}
	key, err := protocol.Authenticate(r, exchange)
	*c = connection{authorization: authorization, key: key}
	return key, err
}
