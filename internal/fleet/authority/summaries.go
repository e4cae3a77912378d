package authority

import (
	"context"
	"net/http"
	"time"

	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/protocol"
)

// syncVouches is how long a sync stands for its connection, so a revoked host is not heard for longer.
const syncVouches = 2 * protocol.PollTime

// screenSynced admits the hosts that have just synced, which takes no word from the database.
func (a *authority) screenSynced(ctx context.Context, from caller) error {
	if time.Since(from.conn.synced) <= syncVouches {
		return nil
	}
	if err := a.screenSource(ctx, from); err != nil {
		return err
	}
	return protocol.Refuse(http.StatusConflict, "a summary must follow a sync on its connection")
}

func (a *authority) takeSummary(_ context.Context, from caller, s *protocol.Summary) (*protocol.Receipt, error) {
	from.conn.synced = time.Time{} // so the limit on syncs holds for summaries too
	c := from.conn.host
	wait, err := a.Summaries.Add(archive.Host{Name: c.Name, Addr: c.Addrs[0], Groups: c.Groups, Underlay: from.addr.Addr().Unmap()}, *s, time.Now())
	if err != nil {
		return nil, protocol.Refuse(http.StatusBadRequest, "the summary is refused: %v", err)
	}
	return &protocol.Receipt{Wait: wait}, nil
}
