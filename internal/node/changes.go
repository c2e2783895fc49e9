package node

import (
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// openChanges readies the reply to a scan that asks for a range's record of changes.
func (f *Frames) openChanges(request *protocol.ScanRequest, grant *replica.ReadGrant) {
	report, asked, since := grant.Changes, request.Selection, request.ChangesSince
	report.Cluster, asked.Span, f.route = f.node.settings.ID, asked.Span.Intersect(grant.Recorded), &grant.Route
	// Only a reader who names the meter is told, since it may have been purged.
	narrows := request.View == protocol.AsStored && keys.OneMeter(asked.Span)
	narrow := func() {
		recorded := report.Record.Since <= since
		if taken, known := grant.Store.Taken(asked, since); known {
			report.NarrowRemoved(since, taken)
		}
		if written, known := grant.Store.Written(asked, since); known {
			report.NarrowWritten(written)
		}
		fresh, knownSince := grant.Store.TookOnlyFresh(asked, since)
		if fresh && recorded && (grant.FirstRemoval == 0 || grant.FirstRemoval > knownSince) {
			report.MarkFresh()
		}
	}
	f.changes = func() store.Piece {
		if narrows && f.waiter != nil {
			f.waiter(narrow)
		} else if narrows {
			narrow()
		}
		body, _ := report.MarshalMsg(nil) // cannot fail: all fields are plain
		return store.Piece{Parts: [][]byte{body}, Covered: asked.Span, Last: true}
	}
}
