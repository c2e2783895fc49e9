package route

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"math/bits"
	"sync"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// twins is the first stage of a write that gives one reading different values under several feeders. If ids are unique, all get the value that was added last.
// That must come before any is sent: they may be saved in any order, and with no word of each other if other writers take their turns for them.
type twins struct {
	rounds *rounds
	// asking learns the rule of ids from the range of one of them. It is nil while no answer is due.
	asking *rounds
	// unconfirmed is that point, if they are sent as they came. The range is then asked again at the end.
	unconfirmed *batch.Builder
}

var errBecameUnique = fmt.Errorf("%w: ids were declared unique during the write, which has several values for one reading; send it again", ErrUnavailable)

func (t *twins) init(r *rounds) {
	if t.rounds = r; r.kind != whereabouts.Points || r.restore != 0 || r.points.Len() < 2 || !pointSpace.Covers(r.spanOf(0, r.points.Len())) {
		return
	}
	values := map[twinKey]uint64{}
	for i, key := range mayBeTwins(r.points) {
		_, _, value := r.points.Point(i)
		if other, seen := values[key]; seen && other != math.Float64bits(value) {
			t.ask(r.points.Subset(func(j int) bool { return j == i }))
			return
		}
		values[key] = math.Float64bits(value)
	}
}

func (t *twins) ask(point *batch.Builder) {
	t.asking = newRepeatable(t.rounds.env, whereabouts.Amend, point)
	t.asking.onlyAsks = true
}

// confirm is for when all points are saved.
func (t *twins) confirm() {
	if t.unconfirmed != nil {
		t.ask(t.unconfirmed)
		t.unconfirmed = nil
		t.rounds.env.stepAgain()
	}
}

// complete reports whether the write has been saved by a rule that still held afterwards.
func (t *twins) complete() bool {
	return t.rounds.complete() && t.asking == nil && t.unconfirmed == nil && !errors.Is(t.rounds.failure, errBecameUnique)
}

// step reports whether the stage is over.
func (t *twins) step(maySend bool) (over bool) {
	asking := t.asking
	if asking == nil {
		return true
	}
	asking.step(maySend)
	if t.rounds.fail(asking.failure); !asking.complete() {
		return false
	}
	t.close()
	switch unique, saved := asking.ids == declared.IDsUnique, t.rounds.complete(); {
	case unique && saved:
		t.rounds.fail(errBecameUnique)
	case unique:
		giveLastValues(t.rounds.points)
	case !saved:
		t.unconfirmed = asking.points
	}
	return true
}

func (t *twins) explain(cause error) error {
	if t.asking == nil {
		return cause
	}
	return fmt.Errorf("asking whether ids are unique: %w", t.asking.explain(cause))
}

func (t *twins) close() {
	if t.asking != nil {
		t.asking.close()
		t.asking = nil
	}
}

func giveLastValues(points *batch.Builder) {
	last := map[twinKey]int{}
	for i, key := range mayBeTwins(points) {
		if other, seen := last[key]; !seen || points.AddedAfter(i, other) {
			last[key] = i
		}
	}
	for i, key := range mayBeTwins(points) {
		_, _, value := points.Point(last[key])
		points.SetValue(i, value)
	}
}

// twinKey is a point's key without its feeder.
type twinKey struct {
	series string
	time   int64
}

// mayBeTwins yields those of some sorted points whose meters may be under several feeders.
func mayBeTwins(points *batch.Builder) iter.Seq2[int, twinKey] {
	return func(yield func(int, twinKey) bool) {
		repeated := repeatedMeters(points)
		var pair []byte
		for i, isRepeated := 0, false; len(repeated) > 0 && i < points.Len(); i++ {
			series, time, _ := points.Point(i)
			if i == 0 || !bytes.HasPrefix(series, pair) {
				var hash uint32
				pair, hash = hashMeter(series)
				isRepeated = repeated[hash]
			}
			if isRepeated && !yield(i, twinKey{string(series[len(keys.FirstID(series)):]), time}) {
				return
			}
		}
	}
}

// repeatedMeters returns the hashes of the meters that are under several feeders. Nearly every write comes here, and a map would take longer.
func repeatedMeters(points *batch.Builder) map[uint32]bool {
	first, _, _ := points.Point(0)
	if last, _, _ := points.Point(points.Len() - 1); bytes.HasPrefix(last, keys.FirstID(first)) {
		return nil
	}
	room := meterTables.Get().(*[]uint32)
	defer meterTables.Put(room)
	*room = append((*room)[:0], make([]uint32, 2<<bits.Len(uint(points.Len())))...)
	repeated, table := map[uint32]bool{}, *room
	var lastPair []byte
	var lastHash uint32
	for i := range points.Len() {
		series, _, _ := points.Point(i)
		if i > 0 && &series[0] == &lastPair[0] {
			continue
		}
		pair, hash := hashMeter(series)
		same := hash == lastHash && bytes.Equal(pair, lastPair)
		if lastPair, lastHash = pair, hash; same {
			continue
		}
		at := int(hash>>1) & (len(table) - 1)
		for table[at] != 0 && table[at] != hash {
			at = (at + 1) & (len(table) - 1)
		}
		if table[at] == hash {
			repeated[hash] = true
		}
		table[at] = hash
	}
	return repeated
}

var (
	meterTables = sync.Pool{New: func() any { return new([]uint32) }}
	meterSeed   = maphash.MakeSeed()
)

// hashMeter returns a series' key without its channel, and a hash of its meter that is never zero.
func hashMeter(series []byte) (pair []byte, hash uint32) {
	_, meter, channel, _ := keys.Cut(series)
	return series[:len(series)-len(channel)], uint32(maphash.Bytes(meterSeed, meter)) | 1
}
