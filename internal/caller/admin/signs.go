package admin

import (
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/exchange"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/keys"
)

// signs tell the readers of exchanges and attributes that it brings some. They take times of its points, so that no other read of the directory meets more.
func (r *restore) signs(extents []backup.Extent) (holds []restoring.Hold) {
	from, to := int64(0), int64(1)
	if len(extents) > 0 {
		from, to = extents[0].From, extents[0].To
	}
	for _, space := range []keys.Span{exchange.Space, attributes.Space} {
		// Before version 6, exchanges lie among the points.
		if space == exchange.Space && r.manifest.ByMeter.IsZero() || r.manifest.Has(space) {
			holds = append(holds, restoring.Hold{Span: restoring.Sign(space), From: from, To: to})
		}
	}
	return holds
}
