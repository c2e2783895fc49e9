package write

import (
	"meterline/internal/base/format"
	"meterline/internal/wire/protocol"
)

// listings is what registrations have found in the directory. A piece carries it to its range, where it holds back the late adds of its meters.
type listings struct {
	made  bool
	fence protocol.Fence
	// unfenced says that one of them met a closed fence, or none. The piece then closes its range, as it does if a meter is familiar.
	unfenced, familiar bool
}

func (l *listings) add(other listings) {
	l.made, l.fence.Era = l.made || other.made, max(l.fence.Era, other.fence.Era)
	l.unfenced, l.familiar = l.unfenced || other.unfenced, l.familiar || other.familiar
}

func (l *listings) field(cluster format.Speaker) (field format.Field[format.V7, protocol.Listing]) {
	if l.made && !l.unfenced {
		_ = field.Set(cluster, protocol.Listing{Fence: l.fence.Era, Familiar: l.familiar}) // only version 7 has fences
	}
	return field
}

// NoteFence takes the one that came with some saved entries, even if it is unset. A Stage must call it for all that it leaves out of the Listing.
func (g *Registration) NoteFence(field format.Field[format.V7, protocol.Fence]) {
	fence, open := field.Get()
	g.listings.add(listings{fence: fence, unfenced: !open})
}
