package node

import (
	"meterline/internal/node/replica"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// openChanges readies the reply to a scan that asks for a range's record of changes.
func (f *Frames) openChanges(request *protocol.ScanRequest, grant *replica.ReadGrant) {
	report, asked := grant.Changes, request.Selection
	report.Cluster, asked.Span, f.route = f.node.settings.ID, asked.Span.Intersect(grant.Recorded), &grant.Route
	f.changes = func() store.Piece {
		body, _ := report.MarshalMsg(nil) // cannot fail: all fields are plain
		return store.Piece{Parts: [][]byte{body}, Covered: asked.Span, Last: true}
	}
}
