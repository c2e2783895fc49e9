package settle

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// RaiseEra returns an era that is later than any which was given out before the call.
func RaiseEra(c Cluster) (whereabouts.Stamp, error) {
	first := keys.Everything.Start
	request := protocol.EraseRequest{Spans: []keys.Span{{Start: first, End: first.Next()}}}
	_ = request.RaisesEra.Set(format.V7{}, true) // only a range at version 7 needs one
	raise := send(c, request)
	if err := raise.Err(); err != nil {
		return 0, err
	}
	return raise.Index(), nil
}

// WithListingClosed runs a delete's look for the feeders of some meters. An add that lists one of them later is then held to a later era.
// The caller may hear of version 7 only through that look, which is then made again.
func WithListingClosed(c Cluster, cluster format.Speaker, meters []string, look func() error) error {
	var request protocol.EraseRequest
	if len(meters) == 0 {
		return look()
	}
	if request.ClosesListing.Set(cluster, true) != nil {
		if err := look(); err != nil || request.ClosesListing.Set(cluster, true) != nil {
			return err
		}
	}
	for _, meter := range meters {
		request.Spans = append(request.Spans, keys.Directory(meter))
	}
	if err := Tell(c, request); err != nil {
		return err
	}
	return look()
}
