package write

import (
	"bytes"
	"errors"

	"meterline/internal/points/batch"
)

// With unique ids, one of a meter's feeders at a time has the turn. A piece is a run of keys, and is cut at the first pair that must wait.
// So each move in a write could cost it a round. One with over fewMoves goes in layers, of which the n-th has each meter's n-th feeder.
const fewMoves = 16

// fewLayers are as many as InFewRounds allows. Parts can take far more rounds in all than the whole, so it is about the most that fit in an HTTP write's time.
const fewLayers = 128

// ErrManyFeeders refuses a write whose sender has asked for a limit.
var ErrManyFeeders = errors.New("their meters have been on too many feeders for one write")

// InFewRounds is for a sender who would rather cut a write than have it take long. It is for before the first Step.
func (w *Write) InFewRounds() { w.twins.fewRounds = true }

// layers is the last stage of a write, and feeds its rounds.
type layers struct {
	// all is nil until the stage begins. Then of has the layer of each point.
	all         *batch.Builder
	of          []int32
	next, count int32
}

// layersOf numbers the sorted points. A move is a meter's feeder other than its first.
func layersOf(points *batch.Builder) (of []int32, count int32, moves int) {
	of = make([]int32, points.Len())
	feeders := map[uint32]int32{}
	var last []byte
	var layer int32
	for i := range of {
		if series, _, _ := points.Point(i); i == 0 || !bytes.HasPrefix(series, last) {
			pair, meter := hashMeter(series)
			if last, layer = pair, feeders[meter]; layer > 0 {
				moves++
			}
			feeders[meter], count = layer+1, max(count, layer+1)
		}
		of[i] = layer
	}
	return of, count, moves
}

// step takes the rounds through the layers of what they have yet to send.
func (l *layers) step(r *Rounds, maySend bool) {
	if l.all == nil {
		l.all, r.Later = r.Points, nil
		l.of, l.count, _ = layersOf(l.all)
	}
	for r.Step(maySend); r.Complete() && l.next < l.count; r.Step(maySend) {
		r.SetPoints(l.all.Subset(func(i int) bool { return l.of[i] == l.next }))
		if l.next++; l.next > 1 {
			r.renew()
		}
	}
}
