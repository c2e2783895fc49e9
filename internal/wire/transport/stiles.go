package transport

import (
	"context"
	"time"

	"meterline/internal/base/admission"
)

// stiles keep a crowd of HTTP connections from standing in front of peers' messages, which has cost leaders.
// Each kind has its own, so that a request waits behind no refusal. See journal/flood-roofline.md.
type stiles struct{ arrived, refused, ended admission.Stile }

// These are about the costs of refusing a request unread, of having net/http read or refuse one, and of closing a connection.
const unreadCost, headersCost, closingCost = 20 * time.Microsecond, 80 * time.Microsecond, 40 * time.Microsecond

// AwaitRefusalsTurn takes the context of a request that is to be refused, as thousands may be at once.
func AwaitRefusalsTurn(ctx context.Context) {
	if c, served := ctx.Value(connKey{}).(*webConn); served {
		c.server.stiles.refused.Pass(headersCost)
	}
}
