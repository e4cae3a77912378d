package mesh

import (
	"io"
	"time"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/pki"
	"laneway/internal/uplink"
)

// self is this host's settings, identity and links. The machines read it, and the Mesh changes it.
type self struct {
	cfg      *config.Config
	id       *pki.Identity
	host     *handshake.Host
	ports    []uint16
	links    *uplink.Set
	asNebula bool

	wall    func() time.Time
	entropy io.Reader
}
