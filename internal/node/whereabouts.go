package node

import (
	"errors"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// checkKind takes a valid batch.
func checkKind(kind whereabouts.Kind, points batch.Batch) (err error) {
	switch {
	case !kind.Known():
		return errors.New("it is of an unknown kind")
	case kind != whereabouts.Notice:
		return nil
	}
	for reader := points.Reader(); reader.Next(); {
		if _, _, other, _ := keys.Cut(reader.Series()); reader.Series()[0] != keys.SpacePoints || len(other) > keys.MaxIDLength {
			err = errors.New("a notice must name a feeder, a meter and another feeder")
		}
	}
	return err
}

// vouch tells in a frame which other feeders a meter has been on, if the range can say.
// The frame's piece is of that meter alone, and has been read.
func vouch(frame *protocol.ScanFrame, piece *store.Piece, grant *replica.ReadGrant) {
	start := piece.Covered.Start.Series
	_, _, channel, ok := keys.Cut(start)
	if !ok || grant.Whereabouts() == nil || start[0] != keys.SpacePoints {
		return
	}
	pair := start[:len(start)-len(channel)]
	meter := keys.Under(pair)
	// The record says nothing of a meter that is not here.
	if meter.Covers(piece.Covered) && (piece.Runs > 0 || grant.Store.Holds([]byte(pair))) {
		frame.Others, frame.Vouched = grant.Whereabouts().Others(meter)
	}
}
